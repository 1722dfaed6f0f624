//! No reader harms another, whatever it does and wherever it stops (invariant 18).
#![expect(unsafe_code)]

use std::fs::Permissions;
use std::io::{IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;

use porthold_config::ClusterConfig;
use porthold_core::LogPosition;
use porthold_local::{PAGE_SIZE, Slice};
use porthold_protocol::resp::attach::{
    AttachAddress, AttachReply, CHALLENGE_BYTES, Challenge, MAX_DESCRIPTOR_COUNT, Purpose,
    REPLY_BYTES, Transcript,
};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use rustix::fs::{FallocateFlags, fallocate, fstat, ftruncate};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mprotect, munmap};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{
    DumpableBehavior, Pid, Signal, Uid, WaitOptions, getpid, kill_process, waitpid,
};

use super::*;

/// A forked process. Dropping it kills it.
pub struct Child(pub Option<Pid>);

impl Child {
    /// Runs `work` in a child, which exits with status 1 if it panics.
    pub fn fork(work: impl FnOnce()) -> Self {
        // SAFETY: the child uses only the allocator, which the C library keeps usable, and a reader.
        let pid = unsafe { libc::fork() };
        assert!(pid >= 0);
        if pid == 0 {
            let result = std::panic::catch_unwind(AssertUnwindSafe(work));
            // SAFETY: it ends the child without running the parent's destructors.
            unsafe { libc::_exit(i32::from(result.is_err())) };
        }
        Self(Pid::from_raw(pid))
    }

    #[track_caller]
    pub fn expect_success(mut self) {
        let (_, status) = waitpid(self.0.take(), WaitOptions::empty()).unwrap().unwrap();
        assert_eq!(status.exit_status(), Some(0), "{status:?}");
    }

    #[track_caller]
    pub fn wait_until_stopped(&self) {
        let (_, status) = waitpid(self.0, WaitOptions::UNTRACED).unwrap().unwrap();
        assert!(status.stopped(), "{status:?}");
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if let Some(pid) = self.0 {
            let _ = kill_process(pid, Signal::KILL);
            let _ = waitpid(Some(pid), WaitOptions::empty());
        }
    }
}

/// Attaches to the primary without the library, and returns the socket and all that the node sent.
fn attach_raw(workspace: &Workspace, token: &str) -> (UnixStream, Vec<OwnedFd>, Result<()>) {
    let cluster = ClusterConfig::load(&workspace.locate(DATA).join("cluster.toml")).unwrap();
    let address = AttachAddress::new(&cluster, "primary");
    let mut socket = UnixStream::connect_addr(&address.to_socket_address().unwrap()).unwrap();
    let mut challenge = Challenge([0; CHALLENGE_BYTES]);
    assert!(receive_message(&socket, &mut challenge.0).is_empty());
    let transcript = Transcript::answer_challenge(
        &address,
        &challenge,
        token,
        LogPosition::default(),
        Purpose::Commands,
    );
    socket.write_all(&transcript.request().0).unwrap();
    let mut reply = AttachReply([0; REPLY_BYTES]);
    let descriptors = receive_message(&socket, &mut reply.0);
    (socket, descriptors, transcript.verify_reply(token, &reply))
}

fn receive_message(socket: &UnixStream, message: &mut [u8]) -> Vec<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(message)], &mut control, RecvFlags::WAITALL).unwrap();
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    descriptors
}

/// Tries each way to change the file of `descriptor`. Returns whether it could be mapped for writing.
fn write_garbage(descriptor: &OwnedFd, random: &mut StdRng) -> bool {
    const MAX_GARBAGE_BYTES: usize = 4 << 20;
    let length = fstat(descriptor).unwrap().st_size as usize;
    assert!(ftruncate(descriptor, 0).is_err());
    let punch_hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(descriptor, punch_hole, 0, length as u64);
    let _ = rustix::io::pwrite(descriptor, &[0xff; 4096], 0);
    // SAFETY: only this function uses the new mapping.
    unsafe {
        let flags = MapFlags::SHARED;
        let address = mmap(std::ptr::null_mut(), length, ProtFlags::READ, flags, descriptor, 0);
        let address = address.unwrap();
        let is_writable =
            mprotect(address, length, MprotectFlags::READ | MprotectFlags::WRITE).is_ok();
        if is_writable {
            let mut garbage = vec![0; length.min(MAX_GARBAGE_BYTES)];
            random.fill_bytes(&mut garbage);
            std::ptr::copy_nonoverlapping(garbage.as_ptr(), address.cast(), garbage.len());
        }
        munmap(address, length).unwrap();
        is_writable
    }
}

#[test]
fn a_reader_that_writes_garbage_to_all_that_it_can_map_harms_no_other() {
    // More than the cache holds, so that eviction runs on the garbage.
    const PAGE_COUNT: u64 = 2000;
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let mut commit = Commit::new();
    for page in 0..PAGE_COUNT {
        commit = commit.add_i64(PageId(page), 0, page as i64);
    }
    reader.commit(&session, &mut commit).unwrap();

    let (mut socket, descriptors, result) = attach_raw(&workspace, "wrong-token");
    assert!(matches!(result, Err(Error::Unauthorized(_))) && descriptors.is_empty());
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);

    let mut random = StdRng::seed_from_u64(1);
    for round in 1..=4 {
        let (mut socket, descriptors, result) = attach_raw(&workspace, "");
        result.unwrap();
        let mut garbage = [0; 4096];
        random.fill_bytes(&mut garbage);
        socket.write_all(&garbage).unwrap();
        for first_page in (0..PAGE_COUNT).step_by(500) {
            let writable = descriptors.iter().filter(|it| write_garbage(it, &mut random));
            assert_eq!(writable.count(), 1, "only the usage hints are writable");
            let slices = (first_page..first_page + 500).map(|page| Slice::new(PageId(page), 0, 8));
            let slices = Vec::from_iter(slices);
            let mut output = [0; 500 * 8];
            let snapshot = reader.snapshot(&session, NEWEST).unwrap();
            reader.read_batch(snapshot, &slices, &mut output, &mut [Lsn(0); 500]).unwrap();
            let numbers = output.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
            assert!(numbers.eq(first_page..first_page + 500));
        }
        add_number(&mut reader, &session, PAGE_COUNT, 1).unwrap();
        cache_number(&mut reader, &session, PAGE_COUNT, round);
    }
    assert_eq!(reader.get_statistics().attach_count, 1);
}

#[test]
fn forked_children_get_their_own_channels_and_leave_the_parent_its_own() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    cache_number(&mut reader, &session, 9, 0);
    reader.get_descriptor().unwrap();
    let mut commit = Commit::new().add_i64(PageId(7), 0, 1000);
    let request = reader.start_commit(&session, &mut commit).unwrap();

    let mut reader = Some(reader);
    let children = Vec::from_iter((0..8).map(|index| {
        Child::fork(|| {
            let mut reader = reader.take().unwrap();
            if index == 0 {
                return;
            }
            assert_eq!(try_read_number(&mut reader, &session, 9), Some(0));
            assert_eq!(reader.poll_completion(), None);
            reader.get_descriptor().unwrap();
            for _ in 0..10 {
                add_number(&mut reader, &session, 7, 1).unwrap();
            }
            let result = reader.finish_commit(request, &session, &mut commit);
            assert!(matches!(result, Err(Error::Unknown(_))));
        })
    }));
    children.into_iter().for_each(Child::expect_success);

    let mut reader = reader.unwrap();
    assert!(is_readable(reader.get_descriptor().unwrap(), TIMEOUT));
    reader.finish_commit(request, &session, &mut commit).unwrap();
    let latest = reader.snapshot(&session, Position::Latest).unwrap();
    assert_eq!(read_number_at(&mut reader, latest, 7), Ok(1070));
    assert_eq!(reader.get_statistics().attach_count, 1);
}

#[test]
fn a_stopped_reader_delays_nothing_and_a_dead_one_holds_nothing() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let mut reader = attach(&workspace, "primary");
    let session = Session::default();
    let child = Child::fork(|| {
        let snapshot = reader.snapshot(&session, Position::Latest).unwrap();
        let slices = Vec::from_iter((0..500).map(|index| Slice::from_page(PageId(7 * index))));
        let mut output = vec![0; 500 * PAGE_SIZE];
        reader.start_read(snapshot, &slices, &mut output, &mut [Lsn(0); 500]).unwrap();
        kill_process(getpid(), Signal::STOP).unwrap();
    });
    child.wait_until_stopped();
    wait_until(|| get_metric(&workspace, "primary", "port_shared_buffer_bytes") > 0);

    reader.call(&[b"CACHE.RESIZE", b"2MiB"]).unwrap();
    reader.call(&[b"CACHE.CLEAR"]).unwrap();
    add_number(&mut reader, &session, 7, 1).unwrap();
    cache_number(&mut reader, &session, 7, 1);

    drop(child);
    wait_until(|| get_metric(&workspace, "primary", "port_connections") == 1);
    assert_eq!(get_metric(&workspace, "primary", "port_shared_buffer_bytes"), 0);
}

#[test]
fn a_reader_of_another_user_hits_and_cannot_reopen_the_cache_for_writing() {
    const NOBODY: u32 = 65534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can start a process as another user");
    }
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", 7, 5);
    for (path, mode) in [("", 0o755), (DATA, 0o755), (&format!("{DATA}/cluster.toml"), 0o644)] {
        std::fs::set_permissions(workspace.locate(path), Permissions::from_mode(mode)).unwrap();
    }
    let child = Child::fork(|| {
        rustix::thread::set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
        rustix::process::set_dumpable_behavior(DumpableBehavior::Dumpable).unwrap();
        cache_number(&mut attach(&workspace, "primary"), &Session::default(), 7, 5);
        let (_socket, descriptors, _) = attach_raw(&workspace, "");
        assert_eq!(descriptors.len(), 3);
        for descriptor in descriptors {
            let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
            assert!(std::fs::read_link(&path).is_ok());
            assert!(std::fs::File::options().write(true).open(path).is_err());
        }
    });
    child.expect_success();
}
