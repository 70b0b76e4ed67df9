// The tables of a job.

import { findElement, renderList, setBar, setFields } from "./dom.js";
import { formatCount } from "./format.js";

// Skipped inputs, and those beyond a limit, are no part of the work of a job or table.
export const countWork = (counts) => counts.committed_count + counts.error_count + counts.remaining_count;

// Returns the counts of each table with its `uri`, and a `name` without the directories that all share.
export function listTables(job) {
  // An earlier release has saved only the job's counts.
  const entries = Object.entries(Object.keys(job.tables).length ? job.tables : { [job.table_uri]: job });
  let prefix = job.table_uri;
  while (!entries.every(([uri]) => uri.startsWith(prefix))) prefix = prefix.slice(0, -1);
  return entries.map(([uri, counts]) => ({ ...counts, uri, name: uri.slice(prefix.lastIndexOf("/") + 1) }));
}

export function renderProgress(bar, counts) {
  const workCount = Math.max(countWork(counts), 1);
  setBar(bar, [counts.committed_count / workCount, counts.error_count / workCount]);
}

export function renderTables(tables) {
  findElement("#table-section").hidden = tables.length < 2;
  renderList(findElement("#tables"), "#table-template", tables.length < 2 ? [] : tables, ({ uri }) => uri, (row, table) => {
    renderProgress(row.querySelector(".bar"), table);
    setFields(row, {
      name: table.uri,
      committed: formatCount(table.committed_count),
      errors: formatCount(table.error_count),
      skipped: formatCount(table.skipped_count),
      remaining: formatCount(table.remaining_count),
      rows: formatCount(table.row_count),
    });
  });
}
