# Independent check of the rejoin rule and the simplified request path

A model that wrote none of it reviewed the code after `fa517c0`. It found one loss of acknowledged commits.

## An old restart record became trusted

1. A log node is moved to another machine. The old one keeps a directory and a record that match.
2. With the third node down, the moved node and the leader commit.
3. The node is started on the old machine. Both others answer, so it begins a full recovery: it adds its start id to the old record, and announces it.
4. The leader dies, or the node does, before the copy of the log ends.
5. The third node now confirms the old record. The two form a majority without the commits of step 2, unless some observer reports them first.

That is one old disk and some crashes, so it is within the failure budget. In the test, the log ended at LSN 35,217 after 70,417 had been acknowledged.
Each half had a test: an old record, and an interrupted recovery with the current record.
A full recovery now replaces a record that no other node confirms, before it announces anything.
