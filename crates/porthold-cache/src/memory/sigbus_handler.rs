//! Routes `SIGBUS` to the [fault guards](super::fault_guard), and any other to the application's action.
//!
//! The application may install a handler later, which may or may not call the one that it replaces. So
//! another handler is then installed over that. Each has its own entry point and its own previous action,
//! which keeps the chain free of cycles.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use super::fault_guard::recover_from_fault;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// After this many installations, the application's last handler stays.
const LAYER_COUNT: usize = 8;

static HANDLERS: [Handler; LAYER_COUNT] = [
    handle_signal::<0>,
    handle_signal::<1>,
    handle_signal::<2>,
    handle_signal::<3>,
    handle_signal::<4>,
    handle_signal::<5>,
    handle_signal::<6>,
    handle_signal::<7>,
];
static LAYERS: [Layer; LAYER_COUNT] =
    [const { Layer { previous_action: OnceLock::new(), is_reset: AtomicBool::new(false) } };
        LAYER_COUNT];
static USED_LAYER_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static HAS_READ: Cell<bool> = const { Cell::new(false) };
}

struct Layer {
    previous_action: OnceLock<libc::sigaction>,
    /// Whether `previous_action` has `SA_RESETHAND`, and has run.
    is_reset: AtomicBool,
}

/// Calls [`prepare_for_faults`] before a thread's first read.
#[inline(always)]
pub(crate) fn prepare_first_read() {
    if !HAS_READ.get() {
        HAS_READ.set(true);
        prepare_for_faults();
    }
}

/// Makes a fault of the calling thread reach the handler, with two system calls. If the thread has blocked
/// `SIGBUS`, the kernel would instead end the process.
#[cold]
pub(crate) fn prepare_for_faults() {
    // Miri has no signals.
    if cfg!(miri) {
        return;
    }
    // SAFETY: zeros are a valid set and a valid action, and a null action changes nothing.
    let action = unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&mut signals, libc::SIGBUS);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, null_mut());
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGBUS, null(), &mut action);
        action
    };
    if !HANDLERS.iter().any(|&handler| handler as usize == action.sa_sigaction) {
        install_handler(action);
    }
}

fn install_handler(previous_action: libc::sigaction) {
    // Threads that race here each use a layer, and all of those lead to `previous_action`.
    let index = USED_LAYER_COUNT.fetch_add(1, SeqCst);
    let Some(layer) = LAYERS.get(index) else { return };
    layer.previous_action.get_or_init(|| previous_action);
    // The kernel applies the previous mask and flags. Go's runtime requires `SA_ONSTACK` of every handler.
    let mut action = previous_action;
    action.sa_sigaction = HANDLERS[index] as usize;
    action.sa_flags &= libc::SA_NODEFER | libc::SA_RESTART;
    action.sa_flags |= libc::SA_SIGINFO | libc::SA_ONSTACK;
    // SAFETY: the handler has the signature that `SA_SIGINFO` requires.
    unsafe { libc::sigaction(libc::SIGBUS, &action, null_mut()) };
}

impl Layer {
    /// Returns the handler and the flags for one signal.
    fn take_previous_handler(&self) -> (libc::sighandler_t, c_int) {
        let action = self.previous_action.get().expect("it is set before the handler is installed");
        let is_one_shot = action.sa_flags & libc::SA_RESETHAND != 0;
        if is_one_shot && self.is_reset.swap(true, SeqCst) {
            return (libc::SIG_DFL, 0);
        }
        (action.sa_sigaction, action.sa_flags)
    }
}

/// It takes no lock and does not allocate, as a signal handler must not.
extern "C" fn handle_signal<const LAYER_INDEX: usize>(
    signal: c_int,
    information: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and the previous handler has the signature that its
    // flags name.
    unsafe {
        if (*information).si_code == libc::BUS_ADRERR
            && recover_from_fault((*information).si_addr().addr())
        {
            return;
        }
        let was_sent = (*information).si_code <= 0;
        match LAYERS[LAYER_INDEX].take_previous_handler() {
            (libc::SIG_IGN, _) if was_sent => {}
            (libc::SIG_DFL | libc::SIG_IGN, _) => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
            (handler, flags) if flags & libc::SA_SIGINFO != 0 => {
                let handler: Handler = std::mem::transmute(handler);
                handler(signal, information, context);
            }
            (handler, _) => {
                let handler: extern "C" fn(c_int) = std::mem::transmute(handler);
                handler(signal);
            }
        }
    }
}
