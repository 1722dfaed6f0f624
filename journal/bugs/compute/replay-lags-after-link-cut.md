# Replay lags after a deep cut of a replica's link (open)

A developer saw it while writing `replay_keeps_up_on_a_link_that_fetches_fill`, and left the case out. The reviewer of the tests restored it.
When the link falls at once to the records and 2% of the pages' demand, replay is up to 3.3 s behind, and within 0.3 s only after 12 s. No answer is wrong.

**Cause.** Records and pages share one queue in order of arrival. A window is open until its replies are late, and the pages requested by then take seconds to arrive.

**Failed attempt.** Holding the limit as soon as a jump proves unstable lowered the lag to 2.3 s and the recovery to 9 s, which still fails.
It also failed requests under jitter in 16 of 48 seeds instead of 7, so it was dropped.

**Second failed attempt.** Holding at the first late reply, which is the earliest that replies allow, lowered the lag after 3 s from 3.0 to 2.1 s, for a bound of 0.3.
It also failed tests of the routing simulation. Until that reply, a cut looks like a longer delay or a stall, in which the window must stay open.
A fix probably needs a priority for records in the transport.

**Test.** `replay_keeps_up_after_a_deep_cut_of_the_link` is expected to fail.
