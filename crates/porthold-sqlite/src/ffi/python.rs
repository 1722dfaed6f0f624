//! Asks the process's Python interpreter whether a connection has `autocommit=False`.
//!
//! The `sqlite3` module then assumes an open transaction at all times, and SQLite's calls do not show that mode.

use std::ffi::{CStr, c_char, c_int, c_void};

use super::connection::RawConnection;

type Object = *mut c_void;

macro_rules! declare_api {
    ($($field:ident / $symbol:literal ($($parameter:ty),*) $(-> $result:ty)?;)*) => {
        /// Functions of the stable ABI of Python 3.12, which added `autocommit`.
        struct PythonApi {
            $($field: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
        }

        impl PythonApi {
            /// Returns `None` unless the process has loaded such a Python. It loads no library.
            fn load() -> Option<Self> {
                // SAFETY: each symbol has its declared type, and an interpreter is never unloaded.
                unsafe {
                    Some(Self {
                        $($field: std::mem::transmute::<
                            Object,
                            Option<unsafe extern "C" fn($($parameter),*) $(-> $result)?>,
                        >(libc::dlsym(libc::RTLD_DEFAULT, $symbol.as_ptr()))?,)*
                    })
                }
            }
        }
    };
}

declare_api! {
    take_exception / c"PyErr_GetRaisedException" () -> Object;
    set_exception / c"PyErr_SetRaisedException" (Object);
    get_thread_state / c"PyGILState_GetThisThreadState" () -> Object;
    acquire_lock / c"PyGILState_Ensure" () -> c_int;
    release_lock / c"PyGILState_Release" (c_int);
    import_module / c"PyImport_ImportModule" (*const c_char) -> Object;
    get_attribute / c"PyObject_GetAttrString" (Object, *const c_char) -> Object;
    call_function / c"PyObject_CallNoArgs" (Object) -> Object;
    get_type / c"PyObject_Type" (Object) -> Object;
    is_subtype / c"PyType_IsSubtype" (Object, Object) -> c_int;
    is_false / c"Py_IsFalse" (Object) -> c_int;
    convert_size / c"PyLong_AsSize_t" (Object) -> usize;
    count_items / c"PyList_Size" (Object) -> isize;
    get_item / c"PyList_GetItem" (Object, isize) -> Object;
    release_reference / c"Py_DecRef" (Object);
}

/// An owned reference. The interpreter's lock is held for its whole life.
struct Reference<'a>(&'a PythonApi, Object);

impl Reference<'_> {
    fn get_attribute(&self, name: &CStr) -> Option<Self> {
        // SAFETY: the object is alive, and the lock is held.
        self.0.adopt_reference(unsafe { (self.0.get_attribute)(self.1, name.as_ptr()) })
    }
}

impl Drop for Reference<'_> {
    fn drop(&mut self) {
        // SAFETY: the reference is owned, and the lock is held.
        unsafe { (self.0.release_reference)(self.1) }
    }
}

impl PythonApi {
    fn adopt_reference(&self, object: Object) -> Option<Reference<'_>> {
        (!object.is_null()).then(|| Reference(self, object))
    }

    /// Returns whether the `autocommit` of the object that owns `connection` is `False`. The module keeps no
    /// list of its connections, so this searches the objects of the garbage collector.
    ///
    /// # Safety
    ///
    /// The interpreter's lock is held, and no exception is pending. One may be pending afterwards.
    unsafe fn find_mode(&self, connection: RawConnection) -> Option<bool> {
        // SAFETY: guaranteed by the caller. The list keeps its items alive. In every release, the first field of
        // a `_sqlite3.Connection` after the header of `object` is its handle.
        unsafe {
            let import = |name: &CStr| self.adopt_reference((self.import_module)(name.as_ptr()));
            let connection_type = import(c"_sqlite3")?.get_attribute(c"Connection")?;
            let base_type = connection_type.get_attribute(c"__base__")?;
            let header_bytes = (self.convert_size)(base_type.get_attribute(c"__basicsize__")?.1);
            let list_objects = import(c"gc")?.get_attribute(c"get_objects")?;
            let objects = self.adopt_reference((self.call_function)(list_objects.1))?;
            for index in 0..(self.count_items)(objects.1) {
                let object = (self.get_item)(objects.1, index);
                let object_type = self.adopt_reference((self.get_type)(object))?;
                if (self.is_subtype)(object_type.1, connection_type.1) != 0
                    && *object.byte_add(header_bytes).cast::<Object>() == connection.as_ptr().cast()
                {
                    let mode = (self.get_attribute)(object, c"autocommit".as_ptr());
                    return Some((self.is_false)(self.adopt_reference(mode)?.1) != 0);
                }
            }
            None
        }
    }
}

/// Returns whether this is a Python thread, and `connection` has `autocommit=False`.
#[cold]
pub(super) fn has_autocommit_off(connection: RawConnection) -> bool {
    let Some(api) = PythonApi::load() else { return false };
    // SAFETY: the lock is taken as the module's own callbacks take it. The application's exception is restored.
    unsafe {
        if (api.get_thread_state)().is_null() {
            return false;
        }
        let lock_state = (api.acquire_lock)();
        let exception = (api.take_exception)();
        let is_off = api.find_mode(connection);
        (api.set_exception)(exception);
        (api.release_lock)(lock_state);
        is_off == Some(true)
    }
}
