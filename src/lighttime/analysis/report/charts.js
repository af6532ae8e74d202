"use strict";

// Draws the charts. Time charts share one range and one cursor. A "time" is in the unit of the
// page's time axis; if that has an epoch, Plotly gets it as a UTC date.

const CONFIG = {
  responsive: true,
  displaylogo: false,
  doubleClick: "reset",
  modeBarButtons: [["zoom2d", "pan2d", "zoomIn2d", "zoomOut2d", "resetScale2d", "toImage"]],
};
const MAX_TICK_COUNT = 10;
const MIN_MARGIN = 64;
const timeAxis = JSON.parse(document.getElementById("time-axis").textContent);
const hasEpoch = timeAxis?.epoch_ms != null;
const timeCharts = [];

function convertToAxis(time) {
  if (!hasEpoch || time === null) return time;
  return new Date(timeAxis.epoch_ms + time * timeAxis.unit_ms).toISOString().slice(0, -1);
}

function formatTime(time) {
  if (hasEpoch) return `${convertToAxis(time).slice(0, -4)}Z`;
  const milliseconds = time * timeAxis.unit_ms;
  return `T+${Math.floor(milliseconds / 3.6e6)}${new Date(milliseconds).toISOString().slice(13, 19)}`;
}

// Returns the drawn x range. `chart.layout` has the requested one, which can exceed `minallowed`
// and `maxallowed`.
function getAxisRange(chart) {
  return chart._fullLayout.xaxis.range;
}

function getTimeRange(chart) {
  return getAxisRange(chart).map((value) => {
    if (!hasEpoch) return value;
    const [date, clock = "00:00"] = value.split(/[ T]/);
    return (Date.parse(`${date}T${clock}Z`) - timeAxis.epoch_ms) / timeAxis.unit_ms;
  });
}

// Returns a tick step that divides a day or is whole days, or null for Plotly's own steps.
function chooseTickStep({ range, ticksuffix }) {
  const span = range[1] - range[0];
  if (ticksuffix !== " h" || span < 24) return null;
  return [6, 12].find((step) => span <= MAX_TICK_COUNT * step)
    ?? 24 * Math.ceil(span / 24 / MAX_TICK_COUNT);
}

// Copies the x range of `source` to all time charts. Equal axes end the recursion.
function propagateRange(source) {
  const range = [...getAxisRange(source)];
  const step = chooseTickStep({ ...source.layout.xaxis, range });
  for (const target of timeCharts) {
    const axis = target.layout.xaxis;
    if (String(axis.range) !== String(range) || (axis.dtick ?? null) !== step) {
      Plotly.relayout(target, {
        "xaxis.range": [...range],
        "xaxis.dtick": step,
        "xaxis.tickmode": step ? "linear" : "auto",
      });
    }
  }
  moveCursor(NaN);
}

// Shows the cursor at `time` in all time charts, or hides it if `time` is outside their range.
function moveCursor(time) {
  for (const chart of timeCharts) {
    const [start, end] = getTimeRange(chart);
    const { l: left, r: right } = chart.layout.margin;
    const fraction = (time - start) / (end - start);
    const cursor = chart.querySelector(".time-cursor");
    cursor.hidden = !(fraction >= 0 && fraction <= 1);
    if (cursor.hidden) continue;
    cursor.style.left = `${left + fraction * (chart.clientWidth - left - right)}px`;
    cursor.dataset.time = formatTime(time);
  }
}

function followPointer({ currentTarget: chart, clientX }) {
  const [start, end] = getTimeRange(chart);
  const { l: left, r: right } = chart.layout.margin;
  const x = clientX - chart.getBoundingClientRect().left - left;
  moveCursor(start + (end - start) * x / (chart.clientWidth - left - right));
}

function prepareTimeChart({ data, layout }, leftMargin) {
  layout.margin.l = leftMargin;
  layout.yaxis.automargin = false;
  layout.xaxis.automargin = "height";
  if (hasEpoch) {
    const range = layout.xaxis.range.map(convertToAxis);
    for (const trace of data) trace.x = trace.x.map(convertToAxis);
    Object.assign(layout.xaxis, {
      type: "date",
      range,
      minallowed: range[0],
      maxallowed: range[1],
      ticksuffix: "",
      hoverformat: "%Y-%m-%dT%H:%M:%SZ",
      tickformat: "%H:%M:%SZ\n%Y-%m-%d",
    });
  }
  layout.xaxis.dtick = chooseTickStep(layout.xaxis);
}

async function renderCharts() {
  const elements = [...document.querySelectorAll(".chart")];
  const charts = elements.map((element) => JSON.parse(element.nextElementSibling.textContent));
  const family = getComputedStyle(document.body).fontFamily;
  const context = Object.assign(new OffscreenCanvas(1, 1).getContext("2d"), { font: `11px ${family}` });
  const labelWidths = charts
    .flatMap((chart) => (chart.has_time_axis && chart.layout.yaxis.ticktext) || [])
    .map((label) => 16 + context.measureText(label.replace(/&[#\w]+;/g, "%")).width);
  for (const [index, chart] of charts.entries()) {
    const element = elements[index];
    chart.layout.font.family = family;
    if (chart.has_time_axis) prepareTimeChart(chart, Math.ceil(Math.max(MIN_MARGIN, ...labelWidths)));
    await Plotly.newPlot(element, chart.data, chart.layout, CONFIG);
    if (chart.has_time_axis) {
      timeCharts.push(element);
      element.append(Object.assign(document.createElement("div"), { className: "time-cursor", hidden: true }));
      element.on("plotly_relayout", () => propagateRange(element));
      element.addEventListener("mousemove", followPointer);
    }
  }
  document.body.dataset.rendered = "true";
}

// Plotly does not redraw for the paper's width. A view box lets page.css scale the drawing.
function setViewBoxes(isPrinting) {
  for (const svg of document.querySelectorAll(".chart .main-svg")) {
    const size = ["width", "height"].map((name) => svg.getAttribute(name));
    if (isPrinting) svg.setAttribute("viewBox", `0 0 ${size.join(" ")}`);
    else svg.removeAttribute("viewBox");
  }
}

window.addEventListener("beforeprint", () => setViewBoxes(true));
window.addEventListener("afterprint", () => setViewBoxes(false));
renderCharts();
