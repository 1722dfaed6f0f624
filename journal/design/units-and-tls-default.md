# Input that silently meant something else

## Units

`retention = "5M"` was five months, because `humantime` reads `M` as months. Nothing reported it: the page nodes
kept every version until their disks filled, and `max_staleness = "1M"` let a partitioned replica serve for a month.
Reading the two parsers' sources gave the rest of the kind.

| Input | Meant | Also read as | Now |
|---|---|---|---|
| `5M` | 5 months | 5 minutes | Refused |
| `1 30s` | 130 s: spaces within a number are skipped | 1 min 30 s | Refused |
| `4G`, `512m` | Powers of 10 | Powers of 2, in Docker and the JVM | Refused |
| `512Mb`, `4Gib` | Bytes | Bits | Refused |
| `0.5`, as a size | 0 bytes, which releases a lag | Half of an omitted unit | Refused |
| `5m` | 5 minutes | 5 months | Kept. The first release writes `5m` into every cluster file |
| `512mb` | 512 MB | 512 MiB, in Redis | Kept. Its case says nothing, and it equals the documented `512MB` |

| Option | Verdict |
|---|---|
| Read `M` as minutes | Silently changes the value of a file that did mean months |
| An upper bound for each setting | A month of retention is legitimate, and scenario keys would each need one |
| One parser that refuses the unit | Chosen. Only `porthold-config` depends on `humantime` now |

The first release rewrote `5M` as `5months` whenever it wrote the file. That is explicit and still accepted, so
the upgrade step is to look for it.

## TLS

With `credentials` and no `tls` key, every token crossed the network in clear. The difficulty is that the first
release's `init --no-tls` wrote exactly that file: it skipped `tls` when it was false. No later reader can tell a
deliberate file from a forgetful one.

| Option | A forgetful file | A file from `init --no-tls` |
|---|---|---|
| Refuse the file | Safe | Does not open |
| Refuse it unless every host is loopback | Safe | Opens only on loopback, and the rule depends on addresses |
| TLS unless the file says `tls = false` | Safe, and does what its author meant | Opens, with TLS, since `credentials` always wrote the certificates. Plain clients need `tls = false` |

The last was chosen. Both releases accept `tls = false`, so it can be added before the upgrade.

## The tests on the first release's code

| Test | Failure |
|---|---|
| `refuses_an_ambiguous_unit_in_options` | `init --retention 5M` was accepted |
| `refuses_an_ambiguous_unit_in_a_scenario` | `--set cache_size=5M` was accepted |
| `refuses_an_ambiguous_unit_on_the_client_port` | `CACHE.RESIZE 16M` answered `OK` |
| `uses_tls_if_a_cluster_file_with_credentials_omits_the_key` | The node answered in clear, so a TLS client's handshake failed |
