// The memory chart, and a card for each worker that serves or has served the selected job.

import { findElement, renderList, setBadge, setFields } from "./dom.js";
import { formatCount, formatDuration, formatResources, formatShare, formatSize } from "./format.js";

const MINIMUM_CHART_SAMPLES = 31;

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const getPeakShare = (card) => card.peakBytes / card.budgetBytes;
const needsAttention = (card) => ["lost", "excluded"].includes(card.state);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const comparators = {
  name: (first, second) => compareNames(first.id, second.id),
  peak: (first, second) => getPeakShare(second) - getPeakShare(first),
};

// Returns SVG paths in a 100 x 100 box that spans `sampleCount` samples, the newest on the right.
// A null is a sample without a value, and leaves a gap.
function buildPaths(percentages, sampleCount) {
  const step = 100 / (sampleCount - 1);
  const runs = [[]];
  percentages.forEach((value, index) => {
    const x = (100 - step * (percentages.length - 1 - index)).toFixed(2);
    if (value !== null) runs.at(-1).push([x, 100 - value]);
    else if (runs.at(-1).length) runs.push([]);
  });
  const paths = { line: "", area: "" };
  for (const points of runs.filter((run) => run.length)) {
    const line = `M${points.map((point) => point.join(" ")).join("L")}`;
    paths.line += line;
    paths.area += `${line}V100H${points[0][0]}Z`;
  }
  return paths;
}

function drawChart(svg, percentages, sampleCount) {
  for (const [name, path] of Object.entries(buildPaths(percentages, sampleCount))) {
    svg.querySelector(`.${name}`).setAttribute("d", path);
  }
}

// Draws the mean and the maximum of all workers, and returns the number of samples on the x axis.
function drawClusterChart(series) {
  const length = Math.max(0, ...series.map((values) => values.length));
  const sampleCount = Math.max(length, MINIMUM_CHART_SAMPLES);
  const samples = Array.from({ length }, (_, index) =>
    series.map((values) => values.at(index - length)).filter(Number.isFinite));
  const reduceSamples = (reduce) => samples.map((values) => (values.length ? reduce(values) : null));
  const means = reduceSamples((values) => sumValues(values) / values.length);
  const maxima = reduceSamples((values) => Math.max(...values));
  drawChart(findElement(".chart svg"), means, sampleCount);
  findElement("#highest-memory").setAttribute("d", buildPaths(maxima, sampleCount).line);
  return sampleCount;
}

// Merges the job's records with the connected workers. A worker's own peak may be that of another job.
function listCards(workers, records, jobId) {
  const cards = new Map(records.map((record) => [record.worker_id, {
    id: record.worker_id,
    state: record.state,
    peakBytes: record.peak_bytes,
    budgetBytes: record.memory_bytes,
    details: "No longer serves this job",
    fault: "",
  }]));
  for (const { spec, fault, job_id, is_draining, used_bytes, peak_bytes, leased_count } of workers) {
    const details = [
      `Now ${formatSize(used_bytes)}`,
      job_id && `${formatCount(leased_count)} inputs of job ${job_id}`,
      formatResources({ cpus: spec.cpu_count, ...spec.resources }),
      spec.stage_names?.join(", "),
      spec.address,
    ];
    cards.set(spec.worker_id, {
      id: spec.worker_id,
      state: (fault && "excluded") || (is_draining && "draining") || (job_id ? "active" : "idle"),
      peakBytes: cards.get(spec.worker_id)?.peakBytes ?? (job_id === jobId ? used_bytes : peak_bytes),
      budgetBytes: spec.memory_bytes,
      details: details.filter(Boolean).join(" · "),
      fault: fault ?? "",
    });
  }
  return [...cards.values()];
}

// Applies the filter and the order. Lost and excluded workers come first.
function selectCards(cards) {
  const filter = findElement("#worker-filter").value.trim().toLowerCase();
  const compareCards = comparators[findElement("#worker-order").value];
  return cards
    .filter(({ id, state, details, fault }) =>
      [id, state, details, fault].some((text) => text.toLowerCase().includes(filter)))
    .sort((first, second) => needsAttention(second) - needsAttention(first) || compareCards(first, second));
}

export function renderWorkers({ workers, memory_percentages, sample_interval_s }, job, records) {
  const showsAll = !job || findElement("#show-all-workers").checked;
  const isShown = ({ job_id }) => showsAll || job_id === job.job_id;
  const allCards = listCards(workers.filter(isShown), records, job?.job_id);
  const chartedIds = new Set(allCards.map(({ id }) => id));
  for (const worker of workers) {
    if (worker.job_id && !isShown(worker)) chartedIds.delete(worker.spec.worker_id);
  }
  const series = new Map(Object.entries(memory_percentages).filter(([id]) => chartedIds.has(id)));
  const sampleCount = drawClusterChart([...series.values()]);
  const isBlank = job && !series.size && allCards.length;
  const cpuCount = sumValues(workers.map(({ spec }) => spec.cpu_count));
  const budgetBytes = sumValues(workers.map(({ spec }) => spec.memory_bytes));
  setFields(findElement("#cluster"), {
    start: `${formatDuration((sampleCount - 1) * sample_interval_s)} ago`,
    absence: isBlank ? "No recent samples: the workers of this job have left or serve another. Their peaks are below." : "",
    capacity: `Cluster: ${workers.length} connected · ${formatCount(cpuCount)} CPUs · ${formatSize(budgetBytes)}`,
  });
  const cards = selectCards(allCards);
  renderList(findElement("#workers"), "#worker-template", cards, ({ id }) => id, (element, card) => {
    element.classList.toggle("faulty", needsAttention(card));
    setBadge(element.querySelector(".badge"), card.state);
    const share = formatShare(getPeakShare(card));
    setFields(element, {
      name: card.id,
      peak: `Peak ${formatSize(card.peakBytes)} of ${formatSize(card.budgetBytes)} (${share})`,
      details: card.details,
      fault: card.fault,
    });
    drawChart(element.querySelector("svg"), series.get(card.id) ?? [], sampleCount);
  });
}
