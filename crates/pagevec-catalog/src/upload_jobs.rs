//! The jobs under whose epoch any node uploads log objects before their commit. See `journal/log-uploads.md`.

use crate::{Head, Job, JobKind, LOG_UPLOADS_FEATURE};

/// Bounds how long an object that is never committed remains. The end of each job costs a listing.
const JOB_LIFETIME_MS: u64 = 10 * 60_000;

impl<I> Job<I> {
    /// Returns whether the kind is [`JobKind::LogUpload`].
    pub fn is_log_upload(&self) -> bool {
        matches!(self.kind, JobKind::LogUpload { .. })
    }
}

impl<S, I> Head<S, I> {
    /// Returns the job that new uploads use.
    pub fn find_newest_upload_job(&self) -> Option<&Job<I>> {
        self.jobs.iter().rfind(|job| job.is_log_upload())
    }

    /// Registers a job, unless one has half of its lifetime left. Its predecessor stays open for the uploads in progress.
    pub fn renew_upload_job(&mut self, now_ms: u64) {
        let newest = self.find_newest_upload_job();
        if newest.is_some_and(|job| job.expires_at_ms > Some(now_ms + JOB_LIFETIME_MS / 2)) {
            return;
        }
        let predecessor_id = newest.map(|job| job.id);
        self.jobs.retain(|job| !job.is_log_upload() || Some(job.id) == predecessor_id);
        let kind = JobKind::LogUpload { created_at_ms: now_ms };
        self.jobs.push(Job { id: self.version, expires_at_ms: Some(now_ms + JOB_LIFETIME_MS), kind });
        self.features.reader.insert(LOG_UPLOADS_FEATURE.to_owned());
    }

    /// Makes every uploaded log object garbage that is not committed yet.
    pub fn close_upload_jobs(&mut self) {
        self.jobs.retain(|job| !job.is_log_upload());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_overlaps_only_its_predecessor() {
        let mut head = Head::<(), ()>::default();
        let half_ms = JOB_LIFETIME_MS / 2;
        for (now_ms, expected_ids) in
            [(0, &[1][..]), (half_ms - 1, &[1]), (half_ms, &[1, 3]), (2 * half_ms, &[3, 4])]
        {
            head.version += 1;
            head.renew_upload_job(now_ms);
            assert_eq!(Vec::from_iter(head.jobs.iter().map(|job| job.id)), expected_ids);
        }
    }
}
