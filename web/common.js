// What the lab's report and the live map both use. Text reaches a page only as text nodes, never as markup.

const byId = (id) => document.getElementById(id);
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

// A frame has one character for each link and each router; see lab/html/frames.hpp.
const FIRST_LEVEL = 40;
const LEVELS = 50;
const DOWN = "#";
const level = (text, index) => text.charCodeAt(index) - FIRST_LEVEL;

const INFINITE_MS = 1e9;
const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
const percent = (fraction) => `${number(fraction * 100, 1)}%`;

function duration(ms) {
  if (ms === null) return "\u2013";
  if (ms >= INFINITE_MS) return "never";
  return ms >= 1000 ? `${number(ms / 1000, 2)} s` : `${number(ms, ms < 100 ? 1 : 0)} ms`;
}

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Clears a canvas, and returns a pen for it that measures in CSS pixels.
function freshPen(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  return pen;
}

function strokeLines(pen, lines, style, width = 1, dash = []) {
  pen.beginPath();
  for (const points of lines) {
    points.forEach(([x, y], index) => (index ? pen.lineTo(x, y) : pen.moveTo(x, y)));
  }
  Object.assign(pen, { strokeStyle: style, lineWidth: width, lineJoin: "round" });
  pen.setLineDash(dash);
  pen.stroke();
  pen.setLineDash([]);
}

function circle(pen, [x, y], radius) {
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
}
