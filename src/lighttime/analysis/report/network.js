"use strict";

// Draws the network view that network.py lays out. `formatTime` and `moveCursor` are in charts.js.

const NETWORK_COLORS = { link: "#2470b3", idle: "#b8c2cd", node: "#16222f", error: "#c9302c" };
const NETWORK_PADDING = { x: 70, y: 16 };
const MAX_LABEL_COUNT = 60;
const MAX_LISTED_LINK_COUNT = 12;
const MAX_DETAILED_LINK_COUNT = 150; // above this, arrowheads and idle links are not drawn

function describeSize(size) {
  const rounded = Number(size.toPrecision(3));
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(rounded, 1)) / 3));
  return `${Number((rounded / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function findMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value), 1);
}

class NetworkView {
  constructor(figure) {
    const data = JSON.parse(figure.querySelector("script").textContent);
    this.figure = figure;
    this.canvas = figure.querySelector("canvas");
    this.context = this.canvas.getContext("2d");
    this.binDuration = data.binDuration;
    this.nodes = data.names.map((name, index) => ({
      name,
      layout: [data.x[index], data.y[index]],
      peak: data.peaks[index],
      budget: data.budgets[index],
      isNamed: data.namedNodes.includes(index),
    }));
    this.links = data.sizes.map((sizes, index) => ({
      source: this.nodes[data.sources[index]],
      destination: this.nodes[data.destinations[index]],
      sizes,
      totalSize: data.totalSizes[index],
      outageBins: data.outageBins[index],
    }));
    // All time bins share one scale, so that widths are comparable as the slider moves.
    const maxima = Array.from({ length: data.binCount }, (_, bin) => this.sumTraffic(bin));
    this.binMaxima = [0, 1].map((index) => findMaximum(maxima.map((pair) => pair[index])));
    this.selectedNode = null;
    this.view = { zoom: 1, x: 0, y: 0 };
    this.addListeners(data.binCount);
    this.selectBin(-1);
  }

  // Sets the bytes of each link and node in `bin` (-1: the whole run), and returns both maxima.
  sumTraffic(bin) {
    for (const node of this.nodes) node.sent = node.received = 0;
    for (const link of this.links) {
      link.size = bin < 0 ? link.totalSize : link.sizes[bin];
      link.isDown = link.outageBins.includes(bin);
      link.source.sent += link.size;
      link.destination.received += link.size;
    }
    for (const node of this.nodes) node.size = Math.max(node.sent, node.received);
    return [this.links, this.nodes].map((items) => findMaximum(items.map(({ size }) => size)));
  }

  selectBin(bin) {
    const maxima = this.sumTraffic(bin);
    [this.maxLinkSize, this.maxNodeSize] = bin < 0 ? maxima : this.binMaxima;
    for (const items of [this.links, this.nodes]) items.sort((left, right) => right.size - left.size);
    const [start, end] = [bin, bin + 1].map((index) => index * this.binDuration);
    this.figure.querySelector("output").textContent =
      bin < 0 ? "Whole run" : `${formatTime(start)} to ${formatTime(end)}`;
    moveCursor((start + end) / 2);
    this.selectNode(this.selectedNode);
  }

  selectNode(node) {
    this.selectedNode = node;
    this.shownLinks = this.links.filter((link) => !node || link.source === node || link.destination === node);
    const activeLinks = this.shownLinks.filter((link) => link.size || link.isDown);
    const rows = activeLinks.slice(0, node ? undefined : MAX_LISTED_LINK_COUNT).map((link) => [
      `${link.source.name}->${link.destination.name}${link.isDown ? " (outage)" : ""}`,
      describeSize(link.size),
    ]);
    if (node) {
      const peak = describeSize(node.peak) + (node.budget ? ` of ${describeSize(node.budget)}` : "");
      rows.unshift(["sent", describeSize(node.sent)], ["sent to it", describeSize(node.received)]);
      rows.unshift(["peak storage of the run", peak]);
    }
    this.figure.querySelector("aside b").textContent = node ? node.name : "Busiest links";
    this.figure.querySelector("aside dl").replaceChildren(...rows.flatMap((row) =>
      row.map((textContent, index) => Object.assign(document.createElement(index ? "dd" : "dt"), { textContent }))));
    this.drawNetwork();
  }

  findNodeAt({ offsetX, offsetY }) {
    const measureDistance = (node) => Math.hypot(node.x - offsetX, node.y - offsetY) - node.radius;
    const nearest = this.nodes.reduce((best, node) => (measureDistance(node) < measureDistance(best) ? node : best));
    return measureDistance(nearest) < 6 ? nearest : null;
  }

  findNodeByName(text) {
    const matches = this.nodes.filter(({ name }) => text && name.toLowerCase().includes(text.toLowerCase()));
    return matches.find(({ name }) => name.length === text.length) ?? matches[0] ?? null;
  }

  addListeners(binCount) {
    const { canvas, figure, view } = this;
    const slider = Object.assign(figure.querySelector("[type=range]"), { max: binCount - 1, value: -1 });
    const search = figure.querySelector("[type=search]");
    let dragDistance = 0;
    slider.addEventListener("input", () => this.selectBin(slider.valueAsNumber));
    search.addEventListener("input", () => this.selectNode(this.findNodeByName(search.value)));
    canvas.addEventListener("mousedown", () => { dragDistance = 0; });
    canvas.addEventListener("click", (event) => dragDistance < 4 && this.selectNode(this.findNodeAt(event)));
    canvas.addEventListener("mousemove", (event) => {
      canvas.title = this.findNodeAt(event)?.name ?? "";
      if (!event.buttons) return;
      dragDistance += Math.hypot(event.movementX, event.movementY);
      view.x += event.movementX;
      view.y += event.movementY;
      this.drawNetwork();
    });
    canvas.addEventListener("wheel", (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      const factor = Math.max(1 / view.zoom, Math.exp(-event.deltaY / 400));
      view.zoom *= factor;
      view.x = event.offsetX + (view.x - event.offsetX) * factor;
      view.y = event.offsetY + (view.y - event.offsetY) * factor;
      this.drawNetwork();
    }, { passive: false });
    canvas.addEventListener("dblclick", () => {
      Object.assign(view, { zoom: 1, x: 0, y: 0 });
      this.drawNetwork();
    });
    new ResizeObserver(() => this.drawNetwork()).observe(canvas);
  }

  drawNetwork() {
    const { canvas, context, view } = this;
    const { clientWidth: width, clientHeight: height } = canvas;
    canvas.width = width * devicePixelRatio;
    canvas.height = height * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    const maxRadius = Math.min(15, Math.max(9, 90 / Math.sqrt(this.nodes.length)) * Math.sqrt(view.zoom));
    for (const node of this.nodes) {
      node.x = view.x + view.zoom * (NETWORK_PADDING.x + node.layout[0] * (width - 2 * NETWORK_PADDING.x));
      node.y = view.y + view.zoom * (NETWORK_PADDING.y + node.layout[1] * (height - 2 * NETWORK_PADDING.y));
      node.radius = maxRadius * Math.max(0.25, Math.sqrt(node.size / this.maxNodeSize));
    }
    const isDetailed = this.shownLinks.length <= MAX_DETAILED_LINK_COUNT;
    const maxSize = this.selectedNode ? this.shownLinks[0]?.size || 1 : this.maxLinkSize;
    for (const link of this.shownLinks.toReversed()) {
      if (link.size || link.isDown || isDetailed) this.drawLink(link, Math.sqrt(link.size / maxSize), isDetailed);
    }
    const neighbors = new Set(this.shownLinks.flatMap((link) => [link.source, link.destination]));
    for (const node of this.nodes) {
      context.globalAlpha = !this.selectedNode || neighbors.has(node) ? 1 : 0.15;
      context.fillStyle = NETWORK_COLORS[node.isNamed ? "error" : node.size ? "node" : "idle"];
      context.beginPath();
      context.arc(node.x, node.y, node.radius, 0, 2 * Math.PI);
      context.fill();
    }
    const namedNodes = this.nodes.filter((node) => node.isNamed);
    this.drawLabels(new Set(this.selectedNode ? [this.selectedNode, ...neighbors] : [...namedNodes, ...this.nodes]));
  }

  // A link bends to its left, which separates the two directions and avoids nodes in between.
  drawLink({ source, destination, size, isDown }, weight, isDetailed) {
    const { context } = this;
    const [dx, dy] = [destination.x - source.x, destination.y - source.y];
    const [middleX, middleY] = [source.x + dx / 2, source.y + dy / 2];
    const crossesNode = this.links.length <= MAX_DETAILED_LINK_COUNT
      && this.nodes.some((node) => Math.hypot(node.x - middleX, node.y - middleY) < 20);
    const bend = crossesNode || Math.abs(dx) < Math.abs(dy) / 4 ? 0.25 : 0.07;
    context.save();
    context.strokeStyle = context.fillStyle = NETWORK_COLORS[isDown ? "error" : size ? "link" : "idle"];
    context.globalAlpha = isDown ? 0.7 : Math.min(0.85, (isDetailed ? 0.45 : 0.02) + weight);
    context.lineWidth = Math.max(isDetailed ? 1 : 0.6, 9 * weight);
    context.setLineDash(isDown ? [6, 4] : []);
    context.beginPath();
    context.moveTo(source.x, source.y);
    context.quadraticCurveTo(middleX + bend * dy, middleY - bend * dx, destination.x, destination.y);
    context.stroke();
    if (size && isDetailed) {
      const length = 3 + context.lineWidth;
      context.translate(middleX + bend * dy / 2, middleY - bend * dx / 2);
      context.rotate(Math.atan2(dy, dx));
      context.fill(new Path2D(`M${length} 0L${-length} ${0.8 * length}V${-0.8 * length}Z`));
    }
    context.restore();
  }

  // Labels `nodes` in order, omitting a label that is off the canvas or overlaps an earlier one.
  drawLabels(nodes) {
    const { context, canvas } = this;
    const font = `12px ${getComputedStyle(canvas).fontFamily}`;
    Object.assign(context, { font, globalAlpha: 1, lineWidth: 4, lineJoin: "round", strokeStyle: "#fff" });
    const boxes = [];
    for (const node of nodes) {
      const { width } = context.measureText(node.name);
      const x = Math.max(0, Math.min(canvas.clientWidth - width, node.x - width / 2));
      const y = node.y - node.radius - 4;
      const isVisible = node.x > 0 && node.x < canvas.clientWidth && y > 8 && y < canvas.clientHeight;
      const overlaps = (box) => Math.abs(box.y - y) < 15 && x < box.x + box.width + 6 && box.x < x + width + 6;
      if (!isVisible || boxes.some(overlaps)) continue;
      context.fillStyle = NETWORK_COLORS[node.isNamed ? "error" : "node"];
      context.strokeText(node.name, x, y);
      context.fillText(node.name, x, y);
      if (boxes.push({ x, y, width }) === MAX_LABEL_COUNT) break;
    }
  }
}

const networkViews = [...document.querySelectorAll("figure.network")].map((figure) => new NetworkView(figure));
