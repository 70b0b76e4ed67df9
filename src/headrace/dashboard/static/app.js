// Polls the status and updates the page in place, which preserves selection and scroll position.
// Values from the cluster enter the page only through textContent and title.

import {
  formatCount, formatDuration, formatRatio, formatResources, formatShare, formatSize,
} from "./format.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const MINIMUM_CHART_SAMPLES = 31;

const findElement = (selector) => document.querySelector(selector);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const getMemoryShare = (worker) => worker.used_bytes / worker.spec.memory_bytes;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const workerComparators = {
  name: (first, second) => compareNames(first.spec.worker_id, second.spec.worker_id),
  memory: (first, second) => getMemoryShare(second) - getMemoryShare(first),
};

let cluster = null;

function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function setFields(root, fields) {
  for (const [name, text] of Object.entries(fields)) {
    setText(root.querySelector(`[data-field=${name}]`), text);
  }
}

function setBadge(selector, state) {
  const badge = findElement(selector);
  badge.dataset.state = state;
  setText(badge, state);
}

function setBar(bar, shares) {
  shares.forEach((share, index) => (bar.children[index].style.width = `${100 * share}%`));
}

// Keeps one child of `container` per item, reusing the child that has the item's key.
function renderList(container, templateSelector, items, getKey, renderItem) {
  const template = findElement(templateSelector).content.firstElementChild;
  const unused = new Map([...container.children].map((child) => [child.dataset.key, child]));
  items.forEach((item, index) => {
    const key = getKey(item);
    const child = unused.get(key) ?? template.cloneNode(true);
    unused.delete(key);
    child.dataset.key = key;
    renderItem(child, item);
    const current = container.children[index];
    if (current !== child) container.insertBefore(child, current ?? null);
  });
  unused.forEach((child) => child.remove());
}

function selectJob(jobs) {
  const selector = findElement("#job-selector");
  const options = jobs.map((job) => ({ id: job.job_id, label: `${job.job_id} (${job.state})` }));
  options.unshift({ id: "", label: "Current job" });
  renderList(selector, "#job-template", options, ({ id }) => id, (element, { id, label }) => {
    element.value = id;
    setText(element, label);
  });
  selector.hidden = jobs.length < 2;
  return (
    jobs.find((job) => job.job_id === selector.value) ??
    jobs.find((job) => ["starting", "running"].includes(job.state)) ??
    jobs.at(-1)
  );
}

function renderJob(job) {
  const counts = [job.skipped_count + job.duplicate_count, job.committed_count, job.error_count];
  const inputCount = Math.max(job.input_count, 1);
  const percentage = Math.floor((100 * sumValues(counts)) / inputCount);
  const progress = [
    `Job ${job.job_id}`,
    `${percentage}% of ${formatCount(job.input_count)} inputs`,
    job.skipped_count && `${formatCount(job.skipped_count)} skipped`,
    job.duplicate_count && `${formatCount(job.duplicate_count)} duplicates`,
  ];
  document.title = `${percentage}% ${job.state} · Headrace`;
  setBadge("#job-state", job.state);
  setBar(findElement("#progress"), counts.map((count) => count / inputCount));
  setFields(findElement("#job"), {
    table: job.table_uri,
    progress: progress.filter(Boolean).join(" · "),
    committed: formatCount(job.committed_count),
    remaining: formatCount(job.remaining_count),
    errors: formatCount(job.error_count),
    rows: formatCount(job.row_count),
    rate: formatRatio(job.inputs_per_s),
    elapsed: formatDuration(job.elapsed_s),
    eta: formatDuration(job.eta_s),
    message: job.message,
    bottleneck: job.bottleneck,
  });
  renderList(findElement("#stages"), "#stage-template", job.stages, ({ name }) => name, renderStage);
}

function renderStage(row, stage) {
  setBar(row.querySelector(".bar"), [stage.busy_share, stage.starved_share, stage.blocked_share]);
  setFields(row, {
    name: stage.name,
    resources: formatResources(stage.resources),
    busy: formatShare(stage.busy_share),
    starved: formatShare(stage.starved_share),
    blocked: formatShare(stage.blocked_share),
    executors: formatCount(stage.executor_count),
    queued: formatSize(stage.queued_bytes),
    expansion: stage.expansion ? `${formatRatio(stage.expansion)}×` : "–",
    batch: formatRatio(stage.mean_batch_rows),
  });
}

// Returns SVG paths in a 100 x 100 box that spans `sampleCount` samples, the newest on the right.
function buildPaths(percentages, sampleCount) {
  if (!percentages.length) return { line: "", area: "" };
  const step = 100 / (sampleCount - 1);
  const left = 100 - step * (percentages.length - 1);
  const points = percentages.map((value, index) => `${(left + step * index).toFixed(2)} ${100 - value}`);
  const line = `M${points.join("L")}`;
  return { line, area: `${line}V100H${left}Z` };
}

function drawChart(svg, percentages, sampleCount) {
  for (const [name, path] of Object.entries(buildPaths(percentages, sampleCount))) {
    svg.querySelector(`.${name}`).setAttribute("d", path);
  }
}

function renderCluster({ workers, memory_percentages, sample_interval_s }) {
  const histories = new Map(Object.entries(memory_percentages));
  const series = [...histories.values()];
  const length = Math.max(0, ...series.map((values) => values.length));
  const sampleCount = Math.max(length, MINIMUM_CHART_SAMPLES);
  const samples = Array.from({ length }, (_, index) =>
    series.map((values) => values.at(index - length)).filter(Number.isFinite));
  const means = samples.map((values) => sumValues(values) / values.length);
  const maxima = samples.map((values) => Math.max(...values));
  drawChart(findElement(".chart svg"), means, sampleCount);
  findElement("#highest-memory").setAttribute("d", buildPaths(maxima, sampleCount).line);

  const cpuCount = sumValues(workers.map(({ spec }) => spec.cpu_count));
  const budgetBytes = sumValues(workers.map(({ spec }) => spec.memory_bytes));
  setFields(findElement("#cluster"), {
    start: `${formatDuration((sampleCount - 1) * sample_interval_s)} ago`,
    capacity: `${workers.length} connected · ${formatCount(cpuCount)} CPUs · ${formatSize(budgetBytes)}`,
  });
  const getId = ({ spec }) => spec.worker_id;
  renderList(findElement("#workers"), "#worker-template", selectWorkers(workers), getId, (card, worker) => {
    renderWorker(card, worker);
    drawChart(card.querySelector("svg"), histories.get(getId(worker)) ?? [], sampleCount);
  });
}

// Applies the filter and the order. Workers with a fault come first.
function selectWorkers(workers) {
  const filter = findElement("#worker-filter").value.trim().toLowerCase();
  const compareWorkers = workerComparators[findElement("#worker-order").value];
  return workers
    .filter(({ spec, fault }) =>
      [spec.worker_id, spec.address, formatResources(spec.resources), fault]
        .some((text) => text?.toLowerCase().includes(filter)))
    .sort((first, second) => !first.fault - !second.fault || compareWorkers(first, second));
}

function renderWorker(card, worker) {
  const { spec } = worker;
  card.title = [
    `${spec.worker_id} at ${spec.address}`,
    `${spec.cpu_count} CPUs ${formatResources(spec.resources)}`,
    `Stages: ${spec.stage_names?.join(", ") ?? "all"}`,
    `Peak memory: ${formatSize(worker.peak_bytes)}`,
    `Leased inputs: ${formatCount(worker.leased_count)}`,
  ].join("\n");
  card.classList.toggle("faulty", worker.fault !== null);
  setFields(card, {
    name: spec.worker_id,
    share: formatShare(getMemoryShare(worker)),
    memory: `${formatSize(worker.used_bytes)} of ${formatSize(spec.memory_bytes)}`,
    fault: worker.fault ?? "",
  });
}

function renderError(details, entry) {
  setFields(details, {
    input: entry.input_id,
    stage: entry.stage,
    cause: `${entry.error_type}: ${entry.message}`,
    detail: `${entry.uri}\nAttempts: ${entry.attempt_count}\n\n${entry.traceback || entry.message}`,
  });
}

function renderPage() {
  const job = selectJob(cluster.jobs);
  const errors = job?.recent_errors.toReversed() ?? [];
  findElement("#no-job").hidden = Boolean(job);
  findElement("#job").hidden = !job;
  findElement("#errors").hidden = !errors.length;
  if (job) renderJob(job);
  renderCluster(cluster);
  const getKey = (entry) => String(entry.position);
  renderList(findElement("#error-entries"), "#error-template", errors, getKey, renderError);
}

// Moves the key from the address bar to session storage, so that screenshots do not show it.
function readKey() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key) {
    sessionStorage.setItem("key", key);
    history.replaceState(null, "", location.pathname);
  }
  return encodeURIComponent(sessionStorage.getItem("key") ?? "");
}

async function pollStatus() {
  try {
    const response = await fetch("api/status", {
      headers: { Authorization: `Bearer ${readKey()}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === 401) return "unauthorized";
    if (!response.ok) return "disconnected";
    cluster = await response.json();
    return "live";
  } catch {
    return "disconnected";
  }
}

async function refreshPage() {
  const state = await pollStatus();
  setBadge("#connection", state);
  findElement("#login").hidden = state !== "unauthorized";
  findElement("main").hidden = state === "unauthorized" || !cluster;
  findElement("main").classList.toggle("stale", state === "disconnected");
  // Animation frames stop in a hidden tab, and polling stops with them.
  setTimeout(() => requestAnimationFrame(refreshPage), POLL_INTERVAL_MS);
  if (state === "live") renderPage();
}

findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", event.target.elements.key.value.trim());
  event.target.reset();
});
for (const selector of ["#job-selector", "#worker-filter", "#worker-order"]) {
  findElement(selector).addEventListener("input", renderPage);
}
refreshPage();
