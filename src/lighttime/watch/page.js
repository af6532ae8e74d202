"use strict";
// Shows the server's `View`. All of its strings are assigned as text.

const POLL_PERIOD_MS = 500;
const MAX_AGE_MS = 10000; // a poll waits for up to 3 s, twice, for a host that does not answer
const MAX_ROW_COUNT = 100;

const figuresByTitle = new Map();
let pollTime = null; // `performance.now()` at which the server began the poll that is shown
let shownText = "";

function createElement(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showVerdict(text, level) {
  const verdict = document.querySelector(".verdict");
  setText(verdict, text);
  verdict.className = `verdict ${level}`;
}

function createRow(tag, cells, numericColumns, className = "") {
  const row = createElement("tr", "", className);
  row.append(...cells.map((text, i) => createElement(tag, text, numericColumns.includes(i) ? "number" : "")));
  return row;
}

// Unchanged children stay, so that a selection in them survives an update.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

function showRows(figure) {
  const { table, numeric_columns: numericColumns } = figure.block;
  const filter = figure.querySelector("input").value.toLowerCase();
  const highlighted = new Set(table.highlighted_rows);
  const matches = [...table.rows.entries()].filter(([, cells]) => cells.join(" ").toLowerCase().includes(filter));
  const rows = matches
    .slice(0, MAX_ROW_COUNT)
    .map(([index, cells]) => createRow("td", cells, numericColumns, highlighted.has(index) ? "highlighted" : ""));
  updateChildren(figure.querySelector("thead"), table.rows.length ? [createRow("th", table.headers, numericColumns)] : []);
  updateChildren(figure.querySelector("tbody"), rows);
  const total = table.rows.length.toLocaleString("en");
  setText(figure.querySelector("output"), rows.length < table.rows.length ? `${rows.length} of ${total}` : "");
  setText(figure.querySelector("h3"), table.rows.length ? table.title : `${table.title}: none`);
  setText(figure.querySelector("figcaption"), table.caption);
  figure.querySelector(".controls").hidden = !filter && table.rows.length < 8;
}

function showTables(blocks) {
  const figures = blocks.map((block) => {
    if (!figuresByTitle.has(block.table.title)) {
      const figure = document.querySelector("template").content.firstElementChild.cloneNode(true);
      figure.querySelector("input").addEventListener("input", () => showRows(figure));
      figuresByTitle.set(block.table.title, figure);
    }
    const figure = Object.assign(figuresByTitle.get(block.table.title), { block });
    figure.classList.toggle("half", block.is_half_width);
    showRows(figure);
    return figure;
  });
  const section = document.querySelector("section");
  const isUnchanged = section.children.length === figures.length && figures.every((f, i) => section.children[i] === f);
  if (!isUnchanged) section.replaceChildren(...figures);
}

function createMetric({ label, value, detail, level }) {
  const metric = createElement("div", "", level);
  const definition = createElement("dd");
  definition.append(createElement("strong", value), ` ${detail}`);
  metric.append(createElement("dt", label), definition);
  return metric;
}

function showView(view) {
  document.title = `${view.title} · lighttime`;
  setText(document.querySelector("h1"), view.title);
  setText(document.querySelector("header p"), view.subtitle);
  showVerdict(view.verdict, view.level);
  const notices = document.querySelector(".notices");
  updateChildren(notices, view.notices.map((text) => createElement("li", text)));
  notices.hidden = !view.notices.length;
  updateChildren(document.querySelector(".metrics"), view.metrics.map(createMetric));
  showTables(view.tables);
  document.getElementById("figures").hidden = false;
}

function showDisconnection(reason) {
  const age = pollTime === null ? "" : ` The last update was ${Math.round((performance.now() - pollTime) / 1000)} s ago.`;
  showVerdict(`${reason}${age}`, "error");
  document.getElementById("figures").hidden = true;
  shownText = "";
}

async function updatePage() {
  try {
    const response = await fetch(`state${location.search}`, { signal: AbortSignal.timeout(MAX_AGE_MS / 2) });
    const state = await response.json();
    pollTime = performance.now() - 1000 * state.age_s;
    const text = JSON.stringify(state.view);
    if (1000 * state.age_s > MAX_AGE_MS) showDisconnection("The run does not answer.");
    else if (text !== shownText) {
      showView(state.view);
      shownText = text;
    }
  } catch {
    showDisconnection("`lighttime watch` does not answer.");
  }
  setTimeout(updatePage, POLL_PERIOD_MS);
}

showVerdict("Loading the run's state.", "neutral");
updatePage();
