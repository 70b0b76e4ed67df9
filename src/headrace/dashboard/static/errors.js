// The error entries of one table of the selected job, grouped by cause.

import { fetchDocument } from "./api.js";
import { findElement, renderList, setFields, setText } from "./dom.js";
import { formatCount } from "./format.js";
import { listTables } from "./tables.js";

const REQUEST_TIMEOUT_MS = 120000;
const EXAMPLE_COUNTS = [20, 200, 1000];
const TITLE_LENGTH = 240;
// A scan takes the coordinator's CPU, so new entries are fetched for at most this share of the time.
const MAXIMUM_SCAN_SHARE = 0.05;

let exampleLevel = 0;
let shown = { tableKey: null, query: "", version: "", nextScanMs: 0 };
let latestJob = null;
let latestJobs = [];
let isLoading = false;

function renderEntry(details, entry) {
  const notice = entry.id_tag ? "`headrace errors --json` prints the exact id.\n" : "";
  details.querySelector("summary").dataset.tag = entry.id_tag;
  setFields(details, {
    input: entry.input_id,
    detail: `${notice}${entry.uri}\nAttempts: ${entry.attempt_count}\n\n${entry.traceback || entry.message}`.trim(),
  });
}

// Each entry shows its whole message.
function shortenMessage(message) {
  const characters = [...message];
  return characters.length > TITLE_LENGTH ? `${characters.slice(0, TITLE_LENGTH).join("")}…` : message;
}

function renderGroup(details, group) {
  const isPartial = group.examples.length < group.entry_count;
  setFields(details, {
    count: formatCount(group.entry_count),
    stage: group.stage,
    cause: `${group.error_type}: ${shortenMessage(group.message)}`,
    shown: isPartial ? `The first ${formatCount(group.examples.length)}. Search to find any other.` : "",
  });
  const button = details.querySelector("button");
  const entries = details.querySelector(".entries");
  const previousCount = entries.children.length;
  const hasFocus = document.activeElement === button;
  button.onclick = () => {
    exampleLevel = Math.min(exampleLevel + 1, EXAMPLE_COUNTS.length - 1);
    refreshErrors(latestJob, latestJobs);
  };
  const getId = (entry) => JSON.stringify([entry.input_id, entry.id_tag]);
  renderList(entries, "#error-template", group.examples, getId, renderEntry);
  if (hasFocus) entries.children[previousCount]?.querySelector("summary").focus();
  button.hidden = !isPartial || exampleLevel === EXAMPLE_COUNTS.length - 1;
}

function renderGroups(groups, summary) {
  // A group's message changes as entries are added, but its first entry does not.
  const getKey = (group) => JSON.stringify([group.stage, group.error_type, group.examples[0].input_id]);
  renderList(findElement("#error-groups"), "#error-group-template", groups, getKey, renderGroup);
  setFields(findElement("#errors"), { summary });
}

// Returns the groups, or null if they cannot be read, and a summary.
async function loadGroups(parameters) {
  try {
    const groups = await fetchDocument("errors", parameters, REQUEST_TIMEOUT_MS);
    const count = groups.reduce((total, group) => total + group.entry_count, 0);
    return [groups, `entries: ${formatCount(count)} · causes: ${groups.length}`];
  } catch (error) {
    return [null, `Cannot read the error table: ${error.message}`];
  }
}

// Offers the tables of `job` that have entries, and returns the selected one with its index.
function selectTable(job) {
  const select = findElement("#error-table");
  const tables = (job ? listTables(job) : []).map((table, index) => ({ ...table, index }));
  const candidates = tables.filter((table) => table.error_count || table.skipped_error_count);
  const selectedUri = select.value;
  renderList(select, "#option-template", candidates, ({ uri }) => uri, (option, { uri, name }) => {
    option.value = uri;
    setText(option, name);
  });
  const table = candidates.find(({ uri }) => uri === selectedUri) ?? candidates[0];
  if (table && select.value !== table.uri) select.value = table.uri;
  select.hidden = tables.length < 2;
  return table;
}

// Fetches the groups at once if the query has changed, and at intervals while any of `jobs` changes the table.
export async function refreshErrors(job, jobs) {
  [latestJob, latestJobs] = [job, jobs];
  const table = selectTable(job);
  const tableKey = JSON.stringify([job?.job_id, table?.uri]);
  findElement("#errors").hidden = !table;
  if (tableKey !== shown.tableKey) {
    shown = { tableKey, query: "", version: "", nextScanMs: 0 };
    renderGroups([], "Loading");
  }
  if (!table || isLoading) return;
  const search = findElement("#error-search").value.trim();
  const parameters = { job: job.job_id, table: table.index, search, examples: EXAMPLE_COUNTS[exampleLevel] };
  const query = JSON.stringify(parameters);
  const version = JSON.stringify(jobs.flatMap((item) => listTables(item)
    .filter(({ uri }) => uri === table.uri)
    .map((counts) => [item.state, counts.error_count, counts.committed_count])));
  const startMs = performance.now();
  if (query === shown.query && (version === shown.version || startMs < shown.nextScanMs)) return;
  isLoading = true;
  const [groups, summary] = await loadGroups(parameters);
  isLoading = false;
  if (tableKey !== shown.tableKey) return; // Another job or table was selected meanwhile.
  renderGroups(groups ?? [], summary);
  const nextScanMs = startMs + (performance.now() - startMs) / MAXIMUM_SCAN_SHARE;
  shown = { tableKey, query, version: groups ? version : "", nextScanMs };
}

// Chromium would copy a no-break space as a plain one, which gives another id.
findElement("#error-groups").addEventListener("copy", (event) => {
  const selection = getSelection();
  const hasOnlyOneId = [...document.querySelectorAll("[data-field=input]")]
    .some((id) => id.contains(selection.anchorNode) && id.contains(selection.focusNode));
  if (!hasOnlyOneId) return;
  event.clipboardData.setData("text/plain", selection.getRangeAt(0).toString());
  event.preventDefault();
});
