//! Reads SQLite's private hash tables, once a probe has shown that they have the expected structure.

use std::ffi::{CStr, c_char, c_void};
use std::os::fd::AsRawFd;

use rusqlite::ffi::SQLITE_CANTOPEN;

use super::connection::create_sql_error;

/// SQLite's `Hash`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct HashTable {
    bucket_count: u32,
    pub element_count: u32,
    first: *const HashElement,
    buckets: *const c_void,
}

/// The start of SQLite's `HashElem`.
#[repr(C)]
struct HashElement {
    next: *const HashElement,
    previous: *const HashElement,
    value: *mut c_void,
}

/// A value of a [`HashTable`]. Any bytes must be valid for it.
pub(super) trait NamedValue {
    fn get_name(&self) -> *const c_char;
}

impl HashTable {
    /// Returns whether the table is a list of `element_count` values with readable names. It follows
    /// no pointer into unmapped memory, whatever the table holds.
    pub fn has_structure<Value: NamedValue>(self) -> rusqlite::Result<bool> {
        let mut previous = std::ptr::null();
        let mut address = self.first;
        for _ in 0..self.element_count {
            if !is_readable(address)? {
                return Ok(false);
            }
            // SAFETY: the address is readable, and any bytes are valid for an element.
            let element = unsafe { address.read() };
            let value = element.value.cast::<Value>();
            if element.previous != previous || !is_readable(value)? {
                return Ok(false);
            }
            // SAFETY: as above.
            if !is_readable(unsafe { &*value }.get_name())? {
                return Ok(false);
            }
            previous = address;
            address = element.next;
        }
        Ok(address.is_null())
    }

    /// # Safety
    ///
    /// [`Self::has_structure`] holds for this field of a connection, and the table does not change
    /// while the result is in use.
    pub unsafe fn find_value<Value: NamedValue>(self, name: &[u8]) -> Option<*mut Value> {
        // SAFETY: guaranteed by the caller.
        unsafe {
            std::iter::successors(self.first.as_ref(), |element| element.next.as_ref())
                .map(|element| element.value.cast::<Value>())
                .find(|&value| {
                    CStr::from_ptr((*value).get_name()).to_bytes().eq_ignore_ascii_case(name)
                })
        }
    }
}

/// Lets the kernel read a `T`, since it returns `EFAULT` where this process would crash.
fn is_readable<T>(address: *const T) -> rusqlite::Result<bool> {
    let (_reader, writer) = std::io::pipe().map_err(|error| {
        create_sql_error(SQLITE_CANTOPEN, format!("cannot open a pipe: {error}"))
    })?;
    // SAFETY: the call only reads, and checks the address.
    let length = unsafe { libc::write(writer.as_raw_fd(), address.cast(), size_of::<T>()) };
    Ok(address.is_aligned() && length == size_of::<T>() as isize)
}

#[test]
fn rejects_a_table_with_an_invalid_pointer_or_count() {
    struct Name(*const c_char);
    impl NamedValue for Name {
        fn get_name(&self) -> *const c_char {
            self.0
        }
    }
    let has_structure = |first, element_count| {
        let table = HashTable { bucket_count: 0, element_count, first, buckets: std::ptr::null() };
        table.has_structure::<Name>().unwrap()
    };
    let create_element = |value: *const Name| HashElement {
        next: std::ptr::null(),
        previous: std::ptr::null(),
        value: value.cast_mut().cast(),
    };
    let name = Name(c"rtree".as_ptr());
    assert!(has_structure(&create_element(&name), 1));
    assert!(!has_structure(&create_element(&name), 0));
    assert!(!has_structure(&create_element(&name), 2));
    assert!(!has_structure(std::ptr::dangling(), 1));
    assert!(!has_structure(&create_element(std::ptr::dangling()), 1));
    assert!(!has_structure(&create_element(&Name(std::ptr::dangling())), 1));
}
