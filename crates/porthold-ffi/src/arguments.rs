//! Converts a C caller's pointers, and rejects those that are visibly wrong.

use std::ffi::{CStr, c_char};

use porthold_local::{Error, Result};

#[cold]
fn create_null_error(name: &str) -> Error {
    Error::Invalid(format!("{name} is NULL"))
}

#[inline]
pub fn require_pointer<T>(pointer: Option<T>, name: &str) -> Result<T> {
    pointer.ok_or_else(|| create_null_error(name))
}

#[inline]
fn is_valid_array<T>(pointer: *const T, length: usize) -> bool {
    !pointer.is_null() && pointer.is_aligned() && length <= isize::MAX as usize / size_of::<T>()
}

/// Accepts an array that is not valid only if its `length` is 0.
#[cold]
fn check_empty_array(is_null: bool, length: usize, name: &str) -> Result<()> {
    if length == 0 {
        return Ok(());
    }
    if is_null {
        return Err(create_null_error(name));
    }
    Err(Error::Invalid(format!(
        "{name} is misaligned, or its length={length} exceeds the address space"
    )))
}

/// # Safety
///
/// `pointer` is null, or valid for reads of `length` elements during `'a`.
#[inline]
pub unsafe fn borrow_array<'a, T>(pointer: *const T, length: usize, name: &str) -> Result<&'a [T]> {
    if !is_valid_array(pointer, length) {
        check_empty_array(pointer.is_null(), length, name)?;
        return Ok(&[]);
    }
    // SAFETY: by the checks and the caller's contract.
    Ok(unsafe { std::slice::from_raw_parts(pointer, length) })
}

/// # Safety
///
/// `pointer` is null, or valid for writes of `length` elements that nothing else uses during `'a`.
#[inline]
pub unsafe fn borrow_output<'a, T>(
    pointer: *mut T,
    length: usize,
    name: &str,
) -> Result<&'a mut [T]> {
    if !is_valid_array(pointer, length) {
        check_empty_array(pointer.is_null(), length, name)?;
        return Ok(&mut []);
    }
    // SAFETY: by the checks and the caller's contract.
    Ok(unsafe { std::slice::from_raw_parts_mut(pointer, length) })
}

/// # Safety
///
/// `pointer` is null, or a NUL-terminated string that is valid during `'a`.
pub unsafe fn borrow_string<'a>(pointer: *const c_char, name: &str) -> Result<&'a CStr> {
    if pointer.is_null() {
        return Err(create_null_error(name));
    }
    // SAFETY: by the caller's contract.
    Ok(unsafe { CStr::from_ptr(pointer) })
}

/// # Safety
///
/// As [`borrow_string`].
pub unsafe fn borrow_text<'a>(pointer: *const c_char, name: &str) -> Result<&'a str> {
    // SAFETY: by the caller's contract.
    let string = unsafe { borrow_string(pointer, name) }?;
    string.to_str().map_err(|_| Error::Invalid(format!("{name} is not UTF-8")))
}
