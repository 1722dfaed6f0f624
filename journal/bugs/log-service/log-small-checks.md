# Small checks of the log

All four came from code review.

**A `synced` file of another version or database** was ignored and overwritten. The node now fails and leaves it, as with a segment.
Test: `refuses_a_synced_marker_of_an_unknown_version`.

**`loads_the_last_segment_from_the_device_although_it_is_cached`** passed without checking anything if the build directory had no device. It now fails there.

**Forwarding does not check which node it reaches, and need not.** Recovery checks, because it counts answers. A forwarded call is answered only by a node
that a majority confirms as the leader, and is not forwarded again. A forwarded report is true on any node. Every fragment names the database.

**The stack overflow in `protobuf` 2 (RUSTSEC-2024-0437) cannot be reached.** It needs that crate to parse bytes. All messages and files are parsed by `prost`, and
`decode_message` copies their fields. `raft` 0.7 parses in one place: a proposed entry of type `EntryConfChange` or `EntryConfChangeV2`. Entries have no type on the wire, the
sequencer makes only normal ones, and `MsgPropose` is not among the kinds that a peer may send. This is from reading the code.
