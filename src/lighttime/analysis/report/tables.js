"use strict";

// Tables sort and filter. Rows enter the document as they are scrolled to, so any number is fast.
// Printing adds all rows that match the filter.

const ROWS_PER_STEP = 100;
const MIN_FILTERED_ROW_COUNT = 8;
const UNIT_FACTORS = {
  kB: 1e3, MB: 1e6, GB: 1e9, TB: 1e12, PB: 1e15, "kbit/s": 1e3, "Mbit/s": 1e6, "Gbit/s": 1e9,
  ns: 1e-9, us: 1e-6, ms: 1e-3, min: 60, h: 3600, d: 86400,
};
const collator = new Intl.Collator("en", { numeric: true });

function parseQuantity(text) {
  if (text === "unlimited") return Number.MAX_VALUE;
  const match = /^([<>]?)([+-]?\d[\d,.]*) ?(.*)$/.exec(text);
  if (!match) return -Number.MAX_VALUE;
  const offset = { "<": -1e-9, ">": 1e-9 }[match[1]] ?? 0;
  return Number(match[2].replaceAll(",", "")) * (UNIT_FACTORS[match[3]] ?? 1) + offset;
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
    for (const row of rows) row.key = isNumeric ? parseQuantity(row.cells[column]) : row.cells[column];
    const compareKeys = isNumeric ? (left, right) => left - right : collator.compare;
    rows.sort((left, right) => compareKeys(left.key, right.key) * (isDescending ? -1 : 1));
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
