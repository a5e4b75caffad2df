// Two charts against time, with the faults marked. A click moves the map to that time.

const CHART_MARGIN = { left: 52, right: 12, top: 22, bottom: 22 };
const LABELLED_FAULTS = 10;
const END_S = run.frames.length * run.frame_s;

// 1, 2 or 5 times a power of ten, such that `range` has at most `most` steps.
function roundStep(range, most) {
  const power = 10 ** Math.floor(Math.log10(range / most));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => range / step <= most);
}

class Chart {
  // `ticks` are [height from 0 to 1, label]. `plot` draws the data, given a pen and this chart's `point`.
  constructor(canvas, ticks, plot, seek) {
    Object.assign(this, { canvas, ticks, plot });
    canvas.addEventListener("click", (event) => seek(((event.offsetX - CHART_MARGIN.left) / this.width) * END_S));
  }

  point(t, height) {
    return [CHART_MARGIN.left + (t / END_S) * this.width, CHART_MARGIN.top + (1 - height) * this.height];
  }

  draw(now) {
    this.width = this.canvas.clientWidth - CHART_MARGIN.left - CHART_MARGIN.right;
    this.height = this.canvas.clientHeight - CHART_MARGIN.top - CHART_MARGIN.bottom;
    const pen = freshPen(this.canvas);
    this.drawAxes(pen);
    this.drawFaults(pen);
    this.plot(pen, (t, height) => this.point(t, height));
    strokeLines(pen, [[this.point(now, 0), this.point(now, 1)]], colour("ink"));
  }

  drawAxes(pen) {
    Object.assign(pen, { fillStyle: colour("soft"), textAlign: "right", textBaseline: "middle" });
    for (const [height, label] of this.ticks) {
      strokeLines(pen, [[this.point(0, height), this.point(END_S, height)]], colour("line"));
      pen.fillText(label, CHART_MARGIN.left - 7, this.point(0, height)[1]);
    }
    pen.textAlign = "center";
    for (let t = 0; t < END_S; t += roundStep(END_S, this.width / 70)) {
      const [x, y] = this.point(t, 0);
      pen.fillText(`${number(t, 1)} s`, x, y + 14);
    }
  }

  // Every fault has a tick on the axis. Only the largest get a line and a label, where there is room.
  drawFaults(pen) {
    const tone = (fault) => colour(fault.repair ? "good" : "bad");
    for (const repair of [false, true]) {
      const faults = run.faults.filter((fault) => fault.repair === repair);
      strokeLines(pen, faults.map(({ t }) => [this.point(t, 0), this.point(t, 0.03)]), tone({ repair }));
    }
    const taken = [];
    for (const fault of [...run.faults].sort((a, b) => b.size - a.size).slice(0, LABELLED_FAULTS)) {
      const [x, y] = this.point(fault.t, 1);
      const half = pen.measureText(fault.label).width / 2 + 3;
      if (taken.some(([at, reach]) => Math.abs(at - x) < reach + half)) continue;
      taken.push([x, half]);
      strokeLines(pen, [[this.point(fault.t, 0), [x, y - 3]]], tone(fault), 1, [3, 3]);
      pen.fillStyle = tone(fault);
      pen.fillText(fault.label, Math.min(x, this.canvas.clientWidth - half), y - 12);
    }
  }
}

function gapChart(canvas, seek) {
  // Decades from 1 ms to 10 s, and above them a row for roams that never recovered.
  const height = (ms) => (ms >= INFINITE_MS ? 1 : clamp(Math.log10(ms), 0, 4.3) / 4.7);
  const ticks = [1, 10, 100, 1000, 10000, INFINITE_MS].map((ms) => [height(ms), duration(ms)]);
  const [near, hard] = [colour("near"), colour("hard")];
  return new Chart(canvas, ticks, (pen, point) => {
    if (!run.gaps.length) {
      pen.fillStyle = colour("soft");
      pen.fillText("No roam was sampled.", ...point(END_S / 2, 0.53));
    }
    pen.globalAlpha = run.gaps.length > 300 ? 0.45 : 0.9;
    for (const [t, ms, isHard] of run.gaps) {
      pen.fillStyle = isHard ? hard : near;
      circle(pen, point(t, height(ms ?? INFINITE_MS)), run.gaps.length > 300 ? 1.6 : 3);
      pen.fill();
    }
    pen.globalAlpha = 1;
  }, seek);
}

function shareChart(canvas, seek) {
  const peak = Math.max(0.01, ...run.frames.map((frame) => frame.busiest));
  const step = roundStep(peak, 4);
  const steps = Math.ceil(peak / step);
  const ticks = Array.from({ length: steps + 1 }, (_, index) => [index / steps, percent(index * step)]);
  return new Chart(canvas, ticks, (pen, point) => {
    for (const [key, tone] of [["mean", "mean"], ["busiest", "near"]]) {
      const line = run.frames.map((frame, index) => point((index + 0.5) * run.frame_s, frame[key] / (steps * step)));
      strokeLines(pen, [line], colour(tone), 1.8);
    }
  }, seek);
}
