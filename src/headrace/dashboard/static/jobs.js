// The overview of all jobs, and the progress, stages and events of the selected one.

import { findElement, renderList, setBadge, setBar, setFields } from "./dom.js";
import {
  formatCount, formatDuration, formatRatio, formatResources, formatShare, formatSize, formatTime,
} from "./format.js";
import { countWork, listTables, renderProgress, renderTables } from "./tables.js";

const FREQUENT_EVENT_KINDS = ["worker_joined", "worker_moved"];

const hasEnded = (job) => ["succeeded", "failed", "cancelled"].includes(job.state);
const getDisplayedState = (job) => (job.is_waiting ? "waiting" : job.state);

function formatProgress(job) {
  if (!countWork(job)) return job.state === "succeeded" ? "100%" : "–";
  return `${Math.floor(100 * (1 - job.remaining_count / countWork(job)))}%`;
}

// The job that is shown if the address names none. It stays selected when it ends.
let defaultJobId = null;

// Returns the id in the address, or else that of the job that was running, or last, when the page opened.
export function selectJobId(jobs) {
  const runningJob = jobs.find((job) => ["starting", "running"].includes(job.state));
  defaultJobId = jobs.length ? (defaultJobId ?? (runningJob ?? jobs.at(-1)).job_id) : null;
  return new URLSearchParams(location.hash.slice(1)).get("job") ?? defaultJobId;
}

export function renderOverview(jobs, selectedJob) {
  findElement("#overview").hidden = jobs.every((job) => job === selectedJob);
  const ordered = jobs.toReversed().sort((first, second) => hasEnded(first) - hasEnded(second));
  renderList(findElement("#jobs"), "#job-template", ordered, (job) => job.job_id, (row, job) => {
    const link = row.querySelector("a");
    link.href = `#${new URLSearchParams({ job: job.job_id })}`;
    link.ariaCurrent = job === selectedJob ? "page" : null;
    setBadge(row.querySelector(".badge"), getDisplayedState(job));
    setFields(row, {
      id: job.job_id,
      done: formatProgress(job),
      errors: formatCount(job.error_count),
      workers: hasEnded(job) ? "–" : formatCount(job.worker_count),
      priority: String(job.priority),
      table: listTables(job).map(({ uri }) => uri).join(", "),
    });
  });
}

function listFigures(job) {
  if (!job.stages.length) return [];
  const rate = job.is_waiting ? "–" : formatRatio(job.inputs_per_s);
  const repeated = formatCount(job.repeated_count);
  return [
    ["Committed", formatCount(job.committed_count)],
    ["Error entries", formatCount(job.error_count)],
    job.state !== "succeeded" && ["Remaining", formatCount(job.remaining_count)],
    ["Rows written", formatCount(job.row_count)],
    [hasEnded(job) ? "Mean inputs/s" : "Inputs/s", rate],
    [hasEnded(job) ? "Duration" : "Elapsed", formatDuration(job.elapsed_s)],
    !hasEnded(job) && ["ETA", formatDuration(job.worker_count ? job.eta_s : null)],
    ["Peak of budget", formatShare(job.peak_memory_share)],
    ["Inputs run again", job.has_uncounted_repeats ? `unknown, ≥ ${repeated}` : repeated],
  ].filter(Boolean);
}

export function renderJob(job) {
  const workCount = countWork(job);
  const progress = [
    job.stages.length && (workCount ? `${formatProgress(job)} of ${formatCount(workCount)} inputs` : "No input to process"),
    job.changed_count && `${formatCount(job.changed_count)} of them changed`,
    job.skipped_count && `${formatCount(job.skipped_count)} more had an outcome already`,
    job.duplicate_count && `${formatCount(job.duplicate_count)} duplicates`,
    job.held_count && `${formatCount(job.held_count)} await the rest of their file`,
    job.unscanned_count && `${formatCount(job.unscanned_count)} shards to index`,
    ...job.open_circuits.map((item) => `${formatCount(item.held_input_count)} held for stage ${item.stage}`),
    job.finished_rewrite_count && `${formatCount(job.finished_rewrite_count)} files rewritten`,
    job.pending_rewrite_count && `${formatCount(job.pending_rewrite_count)} files to rewrite`,
  ];
  document.title = `${formatProgress(job)} ${getDisplayedState(job)} · Headrace`;
  setBadge(findElement("#job-state"), getDisplayedState(job));
  renderProgress(findElement("#progress"), job);
  const tables = listTables(job);
  renderTables(tables);
  setFields(findElement("#job"), {
    title: `Job ${job.job_id}`,
    table: tables.length > 1 ? `${tables.length} tables` : job.table_uri,
    progress: progress.filter(Boolean).join(" · "),
    message: job.message,
    bottleneck: job.bottleneck,
  });
  renderList(findElement("#figures"), "#figure-template", listFigures(job), ([name]) => name,
    (element, [name, value]) => setFields(element, { name, value }));
  findElement("#stage-section").hidden = !job.stages.length;
  renderList(findElement("#stages"), "#stage-template", job.stages, ({ name }) => name,
    (row, stage) => renderStage(row, stage, tables, hasEnded(job)));
}

function renderStage(row, stage, tables, isFinal) {
  row.style.setProperty("--fork-count", stage.fork_count);
  row.querySelector(".node").classList.toggle("branch", stage.starts_branch);
  setBar(row.querySelector(".bar"), [stage.busy_share, stage.starved_share, stage.blocked_share]);
  setFields(row, {
    name: stage.name,
    resources: formatResources(stage.resources),
    tables: stage.table_indexes.map((index) => `→ ${tables[index].name}`).join(" "),
    busy: formatShare(stage.busy_share),
    starved: formatShare(stage.starved_share),
    blocked: formatShare(stage.blocked_share),
    executors: isFinal ? "–" : formatCount(stage.executor_count),
    queued: isFinal ? "–" : formatSize(stage.queued_bytes),
    expansion: stage.expansion ? `${formatRatio(stage.expansion)}×` : "–",
    batch: formatRatio(stage.mean_batch_rows),
  });
}

export function renderEvents({ events, event_counts }) {
  const showsAll = findElement("#show-routine").checked;
  const shown = events.filter(({ kind }) => showsAll || !FREQUENT_EVENT_KINDS.includes(kind));
  const totals = Object.entries(event_counts)
    .filter(([kind]) => !kind.startsWith("job_"))
    .map(([kind, count]) => `${kind.replaceAll("_", " ")}: ${formatCount(count)}`);
  setFields(findElement("#history"), { summary: totals.join(" · ") });
  const getKey = (event) => JSON.stringify([event.time_s, event.kind, event.worker_id, event.text]);
  renderList(findElement("#events"), "#event-template", shown.reverse(), getKey, renderEvent);
}

function renderEvent(item, event) {
  const notes = [
    event.duration_s !== undefined &&
      `${event.is_ongoing ? "ongoing for" : "lasted"} ${formatDuration(event.duration_s)}`,
    event.repeated_count === null && "an unknown number of started inputs run again",
    event.repeated_count && `${formatCount(event.repeated_count)} started inputs run again`,
  ].filter(Boolean);
  setBadge(item.querySelector(".badge"), event.kind);
  setFields(item, {
    time: formatTime(1000 * event.time_s),
    origin: [event.worker_id, event.stage].filter(Boolean).join(" "),
    text: notes.length ? `${event.text} (${notes.join(", ")})` : event.text,
  });
}
