//! Asks the process's Java virtual machine which method of sqlite-jdbc is running a statement.
//!
//! `commit()` and `setAutoCommit(true)` make the same calls of SQLite. After an error, the driver assumes
//! a transaction in one case and none in the other. See journal/design/jdbc-transactions.md.

use std::ffi::{CStr, c_void};
use std::ptr::{null, null_mut};

use jni_sys::{JNI_OK, JNI_VERSION_1_2, JNIEnv, JavaVM, jint, jsize, jvalue};

const FRAME_PREFIX: &str = "org.sqlite.SQLiteConnection.";
/// It runs `BEGIN` and `COMMIT` after a statement in autocommit mode, and ignores an error of the first.
const AUTOCOMMIT_FRAME: &str = "org.sqlite.core.DB.ensureAutoCommit(";
const ENFORCE_MODE_FRAME: &str = "org.sqlite.jdbc3.JDBC3Connection.tryEnforceTransactionMode(";
const SAVEPOINT_FRAME: &str = "org.sqlite.jdbc3.JDBC3Connection.setSavepoint(";
/// The most references that [`format_stack_trace`] creates.
const LOCAL_REFERENCE_COUNT: jint = 5;

type ListMachines = unsafe extern "system" fn(*mut *mut JavaVM, jsize, *mut jsize) -> jint;

/// A method of `java.sql.Connection`, or one with which the driver itself ends or begins a transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum JdbcMethod {
    Commit,
    Rollback,
    SetAutoCommit,
    /// It turns autocommit off.
    SetSavepoint,
    EnsureAutoCommit,
    /// With `explicit_readonly`, it replaces the transaction before its first statement.
    EnforceTransactionMode,
}

impl JdbcMethod {
    /// Returns the innermost method of the driver's connection on this thread's Java stack.
    #[cold]
    pub fn find_caller() -> Option<Self> {
        let environment = find_environment()?;
        // SAFETY: the environment is this thread's. The application's pending exception is left alone.
        let stack_trace = unsafe {
            let functions = &(**environment).v1_2;
            if (functions.ExceptionCheck)(environment) {
                return None;
            }
            let mut stack_trace = None;
            if (functions.PushLocalFrame)(environment, LOCAL_REFERENCE_COUNT) == JNI_OK {
                stack_trace = format_stack_trace(environment);
                (functions.PopLocalFrame)(environment, null_mut());
            }
            (functions.ExceptionClear)(environment);
            stack_trace
        };
        Self::parse_stack_trace(&stack_trace?)
    }

    fn parse_stack_trace(text: &str) -> Option<Self> {
        let (inner_frames, frames) = text.split_once(FRAME_PREFIX).unwrap_or((text, ""));
        if inner_frames.contains(AUTOCOMMIT_FRAME) {
            return Some(Self::EnsureAutoCommit);
        }
        if inner_frames.contains(ENFORCE_MODE_FRAME) {
            return Some(Self::EnforceTransactionMode);
        }
        if inner_frames.contains(SAVEPOINT_FRAME) {
            return Some(Self::SetSavepoint);
        }
        match frames.split_once('(')?.0 {
            "commit" => Some(Self::Commit),
            "rollback" => Some(Self::Rollback),
            "setAutoCommit" => Some(Self::SetAutoCommit),
            _ => None,
        }
    }
}

#[cold]
pub(super) fn is_java_thread() -> bool {
    find_environment().is_some()
}

/// Returns `None` unless this is a Java thread. It loads no library.
fn find_environment() -> Option<*mut JNIEnv> {
    // SAFETY: the symbol has the type that JNI specifies, and a virtual machine's library is never unloaded.
    unsafe {
        let library = libc::dlopen(c"libjvm.so".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if library.is_null() {
            return None;
        }
        let symbol = libc::dlsym(library, c"JNI_GetCreatedJavaVMs".as_ptr());
        libc::dlclose(library);
        let list_machines = std::mem::transmute::<*mut c_void, Option<ListMachines>>(symbol)?;
        let (mut machine, mut machine_count, mut environment) = (null_mut(), 0, null_mut());
        if list_machines(&raw mut machine, 1, &raw mut machine_count) != JNI_OK
            || machine_count == 0
        {
            return None;
        }
        let code = ((**machine).v1_2.GetEnv)(machine, &raw mut environment, JNI_VERSION_1_2);
        (code == JNI_OK).then_some(environment.cast())
    }
}

/// Evaluates `Arrays.toString(new Throwable().getStackTrace())`. A failure leaves an exception pending.
///
/// # Safety
///
/// `environment` is this thread's, and has no pending exception.
unsafe fn format_stack_trace(environment: *mut JNIEnv) -> Option<String> {
    // SAFETY: guaranteed by the caller. Each call has the arguments of its signature, and none follows an exception.
    unsafe {
        let functions = &(**environment).v1_2;
        let check_exception = || (!(functions.ExceptionCheck)(environment)).then_some(());
        let find_class = |name: &CStr| {
            let class = (functions.FindClass)(environment, name.as_ptr());
            check_exception().map(|()| class)
        };
        let find_method = |lookup: unsafe extern "system" fn(_, _, _, _) -> _,
                           class,
                           name: &CStr,
                           signature: &CStr| {
            let method = lookup(environment, class, name.as_ptr(), signature.as_ptr());
            check_exception().map(|()| method)
        };
        let throwable_class = find_class(c"java/lang/Throwable")?;
        let arrays_class = find_class(c"java/util/Arrays")?;
        let constructor = find_method(functions.GetMethodID, throwable_class, c"<init>", c"()V")?;
        let signature = c"()[Ljava/lang/StackTraceElement;";
        let get_frames =
            find_method(functions.GetMethodID, throwable_class, c"getStackTrace", signature)?;
        let signature = c"([Ljava/lang/Object;)Ljava/lang/String;";
        let to_string =
            find_method(functions.GetStaticMethodID, arrays_class, c"toString", signature)?;

        let throwable = (functions.NewObjectA)(environment, throwable_class, constructor, null());
        check_exception()?;
        let frames = (functions.CallObjectMethodA)(environment, throwable, get_frames, null());
        check_exception()?;
        let argument = jvalue { l: frames };
        let string =
            (functions.CallStaticObjectMethodA)(environment, arrays_class, to_string, &argument);
        check_exception()?;
        let characters = (functions.GetStringUTFChars)(environment, string, null_mut());
        if characters.is_null() {
            return None;
        }
        let text = CStr::from_ptr(characters).to_string_lossy().into_owned();
        (functions.ReleaseStringUTFChars)(environment, string, characters);
        Some(text)
    }
}

#[test]
fn finds_the_innermost_method_of_the_connection() {
    let driver_frame = |name| format!("{FRAME_PREFIX}{name}(SQLiteConnection.java:443)");
    for (frames, expected) in [
        (
            vec![driver_frame("commit"), "Pool.rollback(Pool.java:1)".into()],
            Some(JdbcMethod::Commit),
        ),
        (
            vec![format!("org.xerial.sqlitejdbc/{}", driver_frame("rollback"))],
            Some(JdbcMethod::Rollback),
        ),
        (
            vec![driver_frame("setAutoCommit"), driver_frame("commit")],
            Some(JdbcMethod::SetAutoCommit),
        ),
        (
            vec![format!("{AUTOCOMMIT_FRAME}DB.java:2)"), driver_frame("setAutoCommit")],
            Some(JdbcMethod::EnsureAutoCommit),
        ),
        (vec![format!("{AUTOCOMMIT_FRAME}DB.java:2)")], Some(JdbcMethod::EnsureAutoCommit)),
        (vec![driver_frame("<init>")], None),
        (vec!["Application.commit(Application.java:1)".into()], None),
    ] {
        let text = format!("[org.sqlite.core.DB.exec(DB.java:1), {}]", frames.join(", "));
        assert_eq!(JdbcMethod::parse_stack_trace(&text), expected, "{text}");
    }
}
