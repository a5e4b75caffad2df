// The district at one moment. Drag to pan.

const FRAGMENT_COLOURS = [colour("router"), "#c3a6ff", "#8fe388", "#ffe9a8", "#ff9f80", "#e6e6e6"];
const LOAD_COLOURS = [[36, 67, 94], [47, 159, 174], [242, 209, 91], [255, 138, 61]];
const MAP_MARGIN = 22;
const MOST_STRETCH = 3;
const LABEL_ROOM = 24;

function loadColour(linkLevel) {
  const halfRate = LEVELS * Math.SQRT1_2;
  const position = Math.min(linkLevel / halfRate, 0.999) ** 1.4 * (LOAD_COLOURS.length - 1);
  const [from, to] = LOAD_COLOURS.slice(Math.floor(position));
  return `rgb(${from.map((part, index) => part + (to[index] - part) * (position % 1))})`;
}

// A scenario need not give positions. Routers that all stand on one spot are set in a ring.
function positions(routers) {
  const given = routers.map((router) => [router.x, router.y]);
  if (given.some(([x, y]) => x !== given[0][0] || y !== given[0][1])) return given;
  return given.map((_, index) => [Math.cos, Math.sin].map((axis) => axis((2 * Math.PI * index) / given.length)));
}

class DistrictMap {
  // `describe` gives the text for the router under the pointer. `streets` are lines of positions.
  constructor(canvas, tip, describe) {
    Object.assign(this, { canvas, tip, describe, zoom: 1, pan: [0, 0], points: [], streets: [] });
    canvas.addEventListener("pointermove", (event) => this.pointerMoved(event));
    canvas.addEventListener("pointerleave", () => (tip.hidden = true));
  }

  // Routers have x, y and uplink, and may have a label. A link is a pair of places in that list.
  place(routers, links, mostPhones) {
    Object.assign(this, { routers, links, positions: positions(routers), mostPhones: Math.max(1, mostPhones) });
    this.low = [0, 1].map((axis) => Math.min(...this.positions.map((point) => point[axis])));
    this.span = [0, 1].map((axis) => Math.max(...this.positions.map((point) => point[axis])) - this.low[axis]);
  }

  zoomBy(factor) {
    const zoom = clamp(this.zoom * factor, 1, 16);
    this.pan = this.pan.map((offset) => (zoom === 1 ? 0 : (offset * zoom) / this.zoom));
    this.zoom = zoom;
    this.draw();
  }

  // Brings the trail's end to the middle, if it is out of sight.
  revealTrail() {
    const end = this.points[this.trail?.at(-1)];
    const size = [this.canvas.clientWidth, this.canvas.clientHeight];
    if (!end || end.every((value, axis) => value >= 0 && value <= size[axis])) return;
    this.pan = this.pan.map((offset, axis) => offset + size[axis] / 2 - end[axis]);
    this.draw();
  }

  pointerMoved(event) {
    if (event.buttons && this.zoom > 1) {
      this.pan = [this.pan[0] + event.movementX, this.pan[1] + event.movementY];
      this.draw();
    }
    const distances = this.points.map(([x, y]) => Math.hypot(x - event.offsetX, y - event.offsetY));
    const nearest = distances.indexOf(Math.min(...distances));
    this.tip.hidden = !(distances[nearest] < 14);
    if (this.tip.hidden) return;
    this.tip.textContent = this.describe(nearest, this.frame);
    this.tip.style.left = `${Math.min(event.offsetX + 12, this.canvas.clientWidth - this.tip.offsetWidth)}px`;
    this.tip.style.top = `${event.offsetY - 32}px`;
  }

  // A waterfront is a thin strip, so it is drawn taller than it is.
  project() {
    const size = [this.canvas.clientWidth, this.canvas.clientHeight];
    const fit = size.map((length, axis) => (length - 2 * MAP_MARGIN) / Math.max(this.span[axis], 1e-6));
    const across = Math.min(...fit) * this.zoom;
    this.stretch = this.span[1] ? clamp(fit[1] / fit[0], 1, MOST_STRETCH) : 1;
    const scale = [across, -across * this.stretch];
    this.onScreen = (point) => point.map((value, axis) =>
      (value - this.low[axis] - this.span[axis] / 2) * scale[axis] + size[axis] / 2 + this.pan[axis]);
    this.points = this.positions.map(this.onScreen);
    const spacing = Math.sqrt((size[0] * size[1]) / this.points.length) * this.zoom;
    this.radius = clamp(spacing * 0.3, 4, 15);
  }

  show(frame, layer, trail) {
    Object.assign(this, { frame, layer, trail });
    this.draw();
  }

  draw() {
    if (!this.frame) return;
    this.project();
    const pen = freshPen(this.canvas);
    for (const line of this.streets) strokeLines(pen, [line.map(this.onScreen)], colour("street"), 2);
    this.drawLinks(pen);
    this.routers.forEach((_, index) => this.drawRouter(pen, index));
    Object.assign(pen, { strokeStyle: colour("conflict"), lineWidth: 2 });
    for (const router of this.frame.conflicts) {
      circle(pen, this.points[router], this.radius + 4);
      pen.stroke();
    }
    this.drawTrail(pen);
    this.drawLabels(pen);
  }

  // As many as cover no other. Those of the trail's end and of routers in trouble come first, and then the largest crowds'.
  drawLabels(pen) {
    const all = [...this.routers.keys()];
    const urgent = [...this.trail.slice(-1), ...all.filter((index) => this.frame.routers[index] === DOWN), ...this.frame.conflicts];
    const boxes = [];
    this.labelled = [];
    Object.assign(pen, { fillStyle: colour("label"), strokeStyle: colour("night"), lineWidth: 3 });
    for (const index of new Set([...urgent, ...all.sort((a, b) => this.frame.crowds[b] - this.frame.crowds[a])])) {
      const [{ label }, [x, y]] = [this.routers[index], this.points[index]];
      if (!label || x < 0 || y < 0 || x > this.canvas.clientWidth || y > this.canvas.clientHeight) continue;
      const { width } = pen.measureText(label);
      const [left, top] = [clamp(x - width / 2, 0, this.canvas.clientWidth - width), y + this.radius + 4];
      const room = urgent.includes(index) ? 0 : LABEL_ROOM;
      if (boxes.some(([l, t, w]) => left < l + w + room && l < left + width + room && Math.abs(t - top) < 12 + room)) continue;
      boxes.push([left, top, width]);
      this.labelled.push(label);
      pen.strokeText(label, left, top + 9);
      pen.fillText(label, left, top + 9);
    }
  }

  // The busiest go on top. A stroke for each link is quicker than one long path for each colour.
  drawLinks(pen) {
    const levels = this.frame[this.layer];
    const lines = Array.from({ length: LEVELS + 1 }, () => []);
    const down = [];
    this.links.forEach(([a, b], index) => {
      (levels[index] === DOWN ? down : lines[level(levels, index)]).push([this.points[a], this.points[b]]);
    });
    lines.forEach((group, at) => {
      const [style, width] = [loadColour(at), (0.5 + this.radius / 16) * (1 + at / 25)];
      for (const line of group) strokeLines(pen, [line], style, width);
    });
    strokeLines(pen, down, colour("down"), 1, [2, 3]);
  }

  drawRouter(pen, index) {
    const [x, y] = this.points[index];
    const radius = this.radius * (0.2 + 0.8 * Math.sqrt(this.frame.crowds[index] / this.mostPhones));
    if (this.frame.routers[index] === DOWN) {
      const arm = Math.max(3, this.radius / 2);
      strokeLines(pen, [-arm, arm].map((dy) => [[x - arm, y + dy], [x + arm, y - dy]]), colour("down"), 2);
      return;
    }
    pen.fillStyle = FRAGMENT_COLOURS[Math.min(level(this.frame.routers, index), FRAGMENT_COLOURS.length - 1)];
    circle(pen, [x, y], radius);
    pen.fill();
    if (this.routers[index].uplink) {
      Object.assign(pen, { strokeStyle: "#fff", lineWidth: 1.2 });
      pen.strokeRect(x - radius - 2, y - radius - 2, 2 * radius + 4, 2 * radius + 4);
    }
  }

  drawTrail(pen) {
    if (!this.trail.length) return;
    const points = this.trail.map((router) => this.points[router]);
    strokeLines(pen, [points], colour("night"), 5);
    strokeLines(pen, [points], colour("path"), 2);
    // The path must not hide the link that holds it back.
    for (const link of this.frame.strained ?? []) {
      if (!this.links[link].every((end) => this.trail.includes(end))) continue;
      strokeLines(pen, [this.links[link].map((end) => this.points[end])], loadColour(level(this.frame[this.layer], link)), 4);
    }
    circle(pen, points.at(-1), 5);
    Object.assign(pen, { fillStyle: colour("path"), strokeStyle: colour("night"), lineWidth: 2 });
    pen.fill();
    pen.stroke();
  }
}
