use std::future::{pending, poll_fn, ready};
use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream};

use futures::poll;
use tokio::sync::oneshot;
use tokio::time::advance;

use super::*;

const MIB: usize = 1 << 20;
const LIMITS: MemoryLimits = MemoryLimits {
    unauthenticated_bytes: MIB,
    read_only_bytes: 32 * MIB,
    read_write_bytes: 32 * MIB,
    total_bytes: [MIB, 40 * MIB, 40 * MIB],
};

fn open_accounts<const COUNT: usize>(shares: [Share; COUNT]) -> [MemoryAccount; COUNT] {
    let budget = MemoryBudget::new(LIMITS);
    shares.map(|share| {
        let account = budget.open_account();
        account.raise_share(share);
        account
    })
}

fn is_open(account: &MemoryAccount) -> bool {
    account.charge(1).is_ok()
}

async fn build_large_reply(account: &MemoryAccount, bytes: usize) -> MemoryCharge {
    account.build_reply(bytes, ready(Ok(())), |()| bytes).await.unwrap().1
}

#[test]
fn full_share_closes_its_largest_connection_and_none_of_another_share() {
    let [large, small, writer, node] =
        open_accounts([Share::ReadOnly, Share::ReadOnly, Share::ReadWrite, Share::Unlimited]);
    let _charges = [(&large, 30), (&writer, 31), (&node, 1000), (&small, 3)]
        .map(|(account, mebibytes)| account.charge(mebibytes * MIB).unwrap());
    assert_eq!([&large, &small, &writer, &node].map(is_open), [false, true, true, true]);
}

#[test]
fn closed_connection_counts_until_it_frees_its_memory() {
    let [first, second, third, small, last] = open_accounts([Share::ReadOnly; 5]);
    let charge = first.charge(30 * MIB).unwrap();
    let _second_charge = second.charge(10 * MIB).unwrap();
    assert!(third.charge(2 * MIB).is_err());
    assert!(small.charge(MIB).is_ok());
    drop(charge);
    assert!(last.charge(20 * MIB).is_ok());
}

#[test]
fn unauthenticated_share_closes_an_old_connection_before_a_larger_new_one() {
    let [old, _, _, new] = open_accounts([Share::Unauthenticated; 4]);
    let _charges = [old.charge(MIB / 3).unwrap(), new.charge(3 * MIB / 4).unwrap()];
    assert_eq!([&old, &new].map(is_open), [false, true]);
}

#[test]
fn attached_charge_lasts_until_the_last_slice_is_dropped() {
    let [account] = open_accounts([Share::ReadOnly]);
    let slice = account.charge(100).unwrap().attach_to(vec![0; 100].into()).slice(..1);
    assert_eq!(account.get_limited().unwrap().get_bytes(), 100);
    drop(slice);
    assert_eq!(account.get_limited().unwrap().get_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn cancelled_build_keeps_its_turn_until_it_ends() {
    let [first, second] = open_accounts([Share::ReadOnly; 2]);
    let (sender, receiver) = oneshot::channel::<()>();
    let build = first.build_reply(100 * MIB, async { Ok(receiver.await) }, |_| 0);
    timeout(Duration::from_secs(1), build).await.unwrap_err();
    let mut next_build = pin!(build_large_reply(&second, 2 * MIB));
    timeout(Duration::from_secs(1), &mut next_build).await.unwrap_err();
    drop(sender);
    drop(next_build.await);
}

#[tokio::test(start_paused = true)]
async fn stalled_large_reply_is_closed_once_another_waits() {
    let [stalled, waiting] = open_accounts([Share::ReadOnly; 2]);
    let _charge = build_large_reply(&stalled, 16 * MIB).await;
    let mut send = pin!(stalled.close_if_stalled(pending::<()>()));
    timeout(5 * CONTENDED_STALL_TIMEOUT, &mut send).await.unwrap_err();
    assert!(is_open(&stalled));

    let mut build = pin!(build_large_reply(&waiting, 2 * MIB));
    assert!(poll!(&mut build).is_pending());
    advance(CONTENDED_STALL_TIMEOUT).await;
    assert!(poll!(&mut send).is_pending());
    assert!(!is_open(&stalled));
}

#[tokio::test]
async fn unread_input_counts_for_its_share_and_is_freed_without_the_owner() {
    let [flooded, other] = open_accounts([Share::Unauthenticated; 2]);
    let _charges = [&flooded, &other].map(|account| account.charge(MIB / 2 - 8192).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (socket, _) = listener.accept().unwrap();
    flooded.allow_abort(&socket);
    client.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    let error = std::iter::repeat_with(|| client.write(&[0; 4096])).find_map(Result::err).unwrap();
    assert!(matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe), "{error}");
    poll_fn(|context| flooded.poll_closed(context)).await;
    flooded.forbid_abort();
    assert_eq!(measure_socket_queues(socket.as_raw_fd()).input_bytes, 0);
    assert!(is_open(&other));
}

#[tokio::test(start_paused = true)]
async fn unsent_large_reply_delays_no_other_while_the_share_has_room() {
    let [slow, other] = open_accounts([Share::ReadOnly; 2]);
    let _charge = build_large_reply(&slow, 12 * MIB).await;
    drop(timeout(STALL_TIMEOUT, build_large_reply(&other, 12 * MIB)).await.unwrap());
}

/// A known issue: the client is slow, but never stalls.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a slow client has kept its turn")]
async fn unsent_large_replies_that_fill_half_of_the_share_delay_no_other() {
    let [first, second, other] = open_accounts([Share::ReadOnly; 3]);
    let _first_charge = build_large_reply(&first, 12 * MIB).await;
    let _second_charge = build_large_reply(&second, 12 * MIB).await;
    let build = timeout(STALL_TIMEOUT, build_large_reply(&other, 12 * MIB));
    drop(build.await.expect("a slow client has kept its turn"));
}
