"use strict";

// Tables sort and filter. Rows enter the document as they are scrolled to, so any number is fast.
// Printing adds all rows that match the filter.

const ROWS_PER_STEP = 100;
const MIN_FILTERED_ROW_COUNT = 8;
// A varied setting is shown as it was typed, so these are the spellings of plan/units.py.
const DURATION_UNITS = [
  [/^ns$/, 1e-9], [/^[u\u00b5\u03bc]s$/, 1e-6], [/^(ms|msec|milliseconds?)$/, 1e-3],
  [/^(s|secs?|seconds?)$/, 1], [/^(m|mins?|minutes?)$/, 60], [/^(h|hrs?|hours?)$/, 3600],
  [/^(d|days?)$/, 86400], [/^(w|weeks?)$/, 604800],
];
const NUMBER = String.raw`(?:\d[\d,_]*\.?\d*|\.\d+)(?:e[+-]?\d+)?`;
const TERM = new RegExp(String.raw` *(${NUMBER}) *([a-z\u00b5\u03bc/]*)`, "gy");
const collator = new Intl.Collator("en", { numeric: true });

// Returns the value of the number, size, rate or duration with which `text` starts, such as "1h30m".
function parseQuantity(text) {
  if (text === "unlimited") return Number.MAX_VALUE;
  const [, bound, sign, rest] = /^([<>]?)([+-]?)(.*)$/s.exec(text.toLowerCase());
  let total = null;
  for (const [, digits, unit] of rest.matchAll(TERM)) {
    const seconds = DURATION_UNITS.find(([pattern]) => pattern.test(unit))?.[1];
    if (total !== null && !seconds) break;
    const [, prefix, binary] = /^([kmgtp])(i?)b/.exec(unit) ?? [];
    const factor = seconds ?? (binary ? 1024 : 1000) ** ("kmgtp".indexOf(prefix) + 1);
    total += Number(digits.replace(/[,_]/g, "")) * factor;
    if (!seconds) break;
  }
  if (total === null) return -Number.MAX_VALUE;
  return (sign === "-" ? -total : total) + ({ "<": -1e-9, ">": 1e-9 }[bound] ?? 0);
}

function activateTable(figure) {
  const body = figure.querySelector("tbody");
  const scroller = figure.querySelector(".scroll");
  const filter = figure.querySelector("input");
  const headers = [...figure.querySelectorAll("th")];
  const data = JSON.parse(figure.querySelector("script").textContent);
  const highlighted = new Set(data.highlighted);
  const rows = [...body.rows]
    .map((row) => [...row.cells].map((cell) => cell.textContent))
    .concat(data.remaining)
    .map((cells, index) => ({ cells, index, text: cells.join("\t").toLowerCase() }));
  let matches = rows;

  function appendRows(count = ROWS_PER_STEP) {
    const start = body.rows.length;
    for (const { cells, index } of matches.slice(start, start + count)) {
      const row = body.appendChild(document.createElement("tr"));
      row.classList.toggle("highlighted", highlighted.has(index));
      cells.forEach((textContent, column) => {
        Object.assign(row.insertCell(), { textContent, className: headers[column].className });
      });
    }
  }

  function applyFilter() {
    const words = filter.value.toLowerCase().split(/\s+/);
    matches = rows.filter(({ text }) => words.every((word) => text.includes(word)));
    const counts = new Set([matches, rows].map(({ length }) => length.toLocaleString("en")));
    figure.querySelector("output").textContent = `${[...counts].join(" of ")} rows`;
    body.replaceChildren();
    appendRows();
    scroller.scrollTop = 0;
  }

  function sortRows(header, column) {
    const isNumeric = header.classList.contains("number");
    const isDescending = header.ariaSort ? header.ariaSort === "ascending" : isNumeric;
    for (const other of headers) other.ariaSort = null;
    header.ariaSort = isDescending ? "descending" : "ascending";
    for (const row of rows) row.key = parseQuantity(row.cells[column]);
    const compareRows = (left, right) =>
      left.key - right.key || collator.compare(left.cells[column], right.cells[column]);
    rows.sort((left, right) => compareRows(left, right) * (isDescending ? -1 : 1));
    applyFilter();
  }

  headers.forEach((header, column) => header.addEventListener("click", () => sortRows(header, column)));
  filter.addEventListener("input", applyFilter);
  scroller.addEventListener("scroll", () => {
    if (scroller.scrollTop + 2 * scroller.clientHeight > scroller.scrollHeight) appendRows();
  });
  window.addEventListener("beforeprint", () => appendRows(Infinity));
  window.addEventListener("afterprint", applyFilter);
  filter.parentElement.hidden = rows.length < MIN_FILTERED_ROW_COUNT;
  applyFilter();
}

document.querySelectorAll("figure.table").forEach(activateTable);
