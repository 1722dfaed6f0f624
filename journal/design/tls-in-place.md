# TLS that decrypts in place

At 120,000 queries/s, TLS raised a replica's cost from 18.8 to 25.5 us a query on an Intel machine. The cipher took 2.3 us of that, and rustls's copies 2.7.
Its connections read 4 KiB in a system call, decrypt in their own buffer, copy each record to a new allocation, and copy that to the reader. Nearly all of those bytes are fetched pages.

| Option | Result |
|---|---|
| Kernel TLS | The test machines' kernel refuses it |
| A 128 KiB buffer below rustls | No gain in a prototype: it trades system calls for a third copy |
| aws-lc with AES-128 | 0.6 us in a prototype, for a much larger C dependency. `ring` has the same VAES code for AVX2, so only the cipher was changed |
| rustls's unbuffered connections | Not built. In 0.23 they still copy each record to an allocation, from which the caller copies it |
| **The interface that rustls offers to kernel TLS** | Chosen |

After the handshake, `dangerous_into_kernel_connection` gives the keys and the object that derives the next ones. Each record is then encrypted and decrypted by the
suite's own `MessageEncrypter` and `MessageDecrypter`, which build the nonce and the authenticated data and remove the padding. So no cryptography is written here.
`porthold-net/src/tls` receives into the reader's buffer, decrypts there, and moves the plaintext over the headers while it is in the first-level cache. One `TlsSession` serves
the client port, the library and the services' streams, and an idle one holds no buffer. A reader with less room than a record gets one copy.

What rustls no longer does after the handshake, and the test that covers it:

| Duty | Test |
|---|---|
| Framing and sequence numbers, for TLS 1.2 and 1.3 | `exchanges_data_and_closes_with_every_suite_in_both_roles`, against rustls's own connections |
| A new key after 2^24 records, and on request | `follows_the_key_updates_of_either_end`, `stops_writing_once_a_key_of_tls12_is_used_up` |
| Session tickets | `a_client_resumes_with_the_ticket_that_followed_its_handshake` |
| Alerts, truncation, replay and misplaced messages | `refuses_records_out_of_order_and_messages_out_of_place`, `returns_no_byte_of_a_changed_record_or_of_any_later_one` |
| A key update in the same read as the last message of the handshake | `answers_a_key_update_that_arrives_with_the_end_of_the_handshake` |
| At most 32 records in a row without data | `refuses_a_long_run_of_records_without_data` |

The last two were [found in review](../leads/tester-serving-path.md). rustls now gets the handshake one record at a time, and the session gets every byte after it.

A client now prefers AES-128-GCM, which is as strong as the key exchange. A stock client still gets its own first choice.

The change was not measured by itself. With [the others of its time](serving-path.md), a Zen 3 replica took 22.6 us a query at 160,000/s with TLS, and missed the p99 of 10 ms.
At 140,000/s it met it in two runs of three. In the only profile, on Intel, the cipher was 10% of the replica's samples, and all copies in user space were 6.5%, as without TLS.

## A copy at an offset of five bytes

At b0706209, on a busy Zen 4 machine, a saturated replica took 16.5 us a query with TLS and 15.9 without. Decrypting took 1.0 us, encrypting 0.2, and `memmove` 0.56 more than without TLS.
Nearly all of the last was rustls's copy of 1.4 kB of replies into a new record, and not the move of 6.6 kB of pages over their headers, which took 0.14.

I blamed the new allocation, which is not in the processor's cache. The cause is the record's header: it puts the target 5 bytes past the source's offset in a 4 KiB page, and glibc 2.36 copies over 2,112 bytes with `rep movsb`.

| A copy of 8 KiB in a loop, ns | Target at +0 | +5 | +27 | +37 |
|---|---|---|---|---|
| One `memcpy` | 96 | **2,727** | 252 | 114 |
| In parts of 2 KiB | 118 | 134 | 136 | 142 |

| Option | `memmove`, percent of the replica's samples, one run each |
|---|---|
| Before | 6.5 and 6.5 |
| Encrypting with `ring` into a reused buffer (8e6bc6d6, reverted) | 7.3. The buffer had the same offset |
| **rustls gets the plaintext in parts of 2 KiB** (4fb2cb43) | 4.9, which is about 0.3 us a query less |

The rate could not be compared on that machine, and Zen 3 was not measured. What remains of TLS's cost is mostly the cipher.
