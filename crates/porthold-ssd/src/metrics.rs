//! The tier's counters.

porthold_core::define_counters! {
    /// Pages that were requested from the SSD tier and are in its index.
    Reads => "ssd_reads_total",
    /// Reads of the SSD tier that needed a second read, of spilled records.
    SpilledReads => "ssd_spilled_reads_total",
    /// Reads of the SSD tier that failed, or returned damaged or old bytes.
    FailedReads => "ssd_failed_reads_total",
    /// Reads of the SSD tier that took over 10 ms.
    SlowReads => "ssd_slow_reads_total",
    /// Bytes written to the SSD tier.
    WrittenBytes => "ssd_written_bytes_total",
    /// Writes to the SSD tier that failed.
    FailedWrites => "ssd_failed_writes_total",
    /// Pages added to the SSD tier.
    AdmittedPages => "ssd_admitted_pages_total",
    /// Pages written again, because they had many records or were about to be evicted.
    RewrittenPages => "ssd_rewritten_pages_total",
    /// Loaded pages that admission, the write budget or a slow disk kept out of the SSD tier.
    RejectedPages => "ssd_rejected_pages_total",
    /// Pages evicted from the SSD tier.
    EvictedPages => "ssd_evicted_pages_total",
    /// Pages dropped from the SSD tier because their records did not fit.
    OverflowedPages => "ssd_overflowed_pages_total",
    /// Record areas written.
    Spills => "ssd_spills_total",
    /// Pages that the SSD tier found in its file at start-up.
    RecoveredPages => "ssd_recovered_pages_total",
    /// Bytes of the log that the SSD tier replayed after a restart or a skip.
    ReplayedBytes => "ssd_replayed_bytes_total",
    /// Page sets that the SSD tier applied instead of replaying the log.
    PageSets => "ssd_page_sets_total",
    /// Times that the SSD tier dropped all of its pages.
    Clears => "ssd_clears_total",
}
