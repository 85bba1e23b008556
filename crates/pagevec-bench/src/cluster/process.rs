//! Child processes, and their CPU time and memory from Linux's `/proc`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::history::Usage;

/// The unit of CPU times in `/proc`, which is the same on all Linux platforms in use.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Query,
    Indexer,
    Store,
    /// This process.
    Client,
}

struct Entry {
    role: Role,
    child: Child,
    log_path: PathBuf,
    /// The last reading, which outlives the process.
    usage: Usage,
    is_stopping: bool,
}

/// Owns every process that has been started.
#[derive(Default)]
pub struct Monitor(Mutex<Vec<Entry>>);

impl Monitor {
    /// Returns the usage of all processes of `role`.
    pub fn read_usage(&self, role: Role) -> Usage {
        if role == Role::Client {
            return read_process_usage(std::process::id()).unwrap_or_default();
        }
        let mut total = Usage::default();
        for entry in self.0.lock().iter_mut().filter(|entry| entry.role == role) {
            let usage =
                matches!(entry.child.try_wait(), Ok(None)).then(|| read_process_usage(entry.child.id()));
            entry.usage = usage.flatten().unwrap_or(Usage { resident_bytes: 0, ..entry.usage });
            total.cpu_seconds += entry.usage.cpu_seconds;
            total.resident_bytes += entry.usage.resident_bytes;
            total.peak_process_bytes = total.peak_process_bytes.max(entry.usage.peak_process_bytes);
        }
        total
    }

    /// Fails, with the end of its log, if a process has exited without having been told to.
    pub fn check_processes(&self) -> Result<()> {
        for entry in self.0.lock().iter_mut().filter(|entry| !entry.is_stopping) {
            if let Some(status) = entry.child.try_wait()? {
                let log = std::fs::read_to_string(&entry.log_path).unwrap_or_default();
                let log_end = &log[log.floor_char_boundary(log.len().saturating_sub(2000))..];
                bail!("the process of {} ended with {status}:\n{log_end}", entry.log_path.display());
            }
        }
        Ok(())
    }
}

/// Returns `None` if the process has ended.
pub fn read_process_usage(pid: u32) -> Option<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system_ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = user_and_system_ticks.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let read_bytes =
        |name: &str| Some(status.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()? * 1024);
    let (resident_bytes, peak_process_bytes) = (read_bytes("VmRSS:")?, read_bytes("VmHWM:")?);
    Some(Usage { cpu_seconds: ticks / CLOCK_TICKS_PER_SECOND, resident_bytes, peak_process_bytes })
}

/// Returns a command that runs `program` on the CPUs in `cpu_list`, such as `0-7`.
pub fn build_pinned_command(program: &Path, cpu_list: Option<&str>) -> Command {
    let Some(cpu_list) = cpu_list else { return Command::new(program) };
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cpu_list]).arg(program);
    command
}

/// A running process. Dropping it kills the process.
pub struct Process {
    monitor: Arc<Monitor>,
    index: usize,
}

impl Process {
    /// Starts `command`, with its output in `log_path`. A restarted process appends to its log.
    pub fn spawn(
        mut command: Command,
        role: Role,
        log_path: PathBuf,
        monitor: &Arc<Monitor>,
    ) -> Result<Self> {
        let is_restart = monitor.0.lock().iter().any(|entry| entry.log_path == log_path);
        let log =
            if is_restart { File::options().append(true).open(&log_path)? } else { File::create(&log_path)? };
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child =
            command.spawn().with_context(|| format!("cannot start {}", command.get_program().display()))?;
        let mut entries = monitor.0.lock();
        entries.push(Entry { role, child, log_path, usage: Usage::default(), is_stopping: false });
        Ok(Self { monitor: monitor.clone(), index: entries.len() - 1 })
    }

    /// The process id.
    pub fn get_pid(&self) -> u32 {
        self.monitor.0.lock()[self.index].child.id()
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let entry = &mut self.monitor.0.lock()[self.index];
        entry.is_stopping |= signal == Signal::TERM || signal == Signal::KILL;
        if entry.child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&entry.child), signal)?;
        }
        Ok(())
    }

    /// Returns whether the process has exited.
    pub fn has_exited(&self) -> Result<bool> {
        Ok(self.monitor.0.lock()[self.index].child.try_wait()?.is_some())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let entry = &mut self.monitor.0.lock()[self.index];
        entry.is_stopping = true;
        let _ = entry.child.kill().and_then(|()| entry.child.wait());
    }
}
