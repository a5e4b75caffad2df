// Fills in the page, and keeps the map, the charts and the journey at one time.

const PROMISES = {
  lease_saved: ["Lease saved", "It outlives its router, and a power cut."],
  lease_known: ["Lease known", "The whole fragment holds it within 5 s."],
  address_kept: ["Address kept", "Through roams, restarts and splits."],
  roam_reached: ["Roam reached", "Packets follow a phone within 2 s."],
  no_long_loop: ["No long loop", "No forwarding loop lasts over 1 s."],
  conflict_settled: ["Conflict settled", "One winner everywhere within 10 s."],
  small_fragment: ["Small fragment", "Under 10 routers, new leases are tentative."],
  connection_kept: ["Connection kept", "Through NAT, it keeps its public address."],
};
const TIMINGS = {
  all_handover_ms: "Handover gap, every roam",
  handover_ms: "Gap, ordinary roams",
  hard_handover_ms: "Gap, far or through a fault",
  download_stall_ms: "A download's stall at a roam",
  call_delay_ms: "A call's delay, one way",
  call_hop_ms: "A call's delay, for each hop",
  reroute_ms: "Outage when a path changes",
  light_reroute_ms: "The same, for a light flow",
  restart_ms: "Outage when a daemon restarts",
  dhcp_ms: "DISCOVER to ACK",
  lease_known_ms: "ACK until the fragment knows",
  merge_ms: "Merge until all agree",
  merge_sync_ms: "Merge until tables are equal",
  catch_up_ms: "Start until caught up",
  loop_ms: "Forwarding loops",
};
const PLAY_MS = 120;
const report = run.report;
const slider = byId("time");

function seek(t) {
  slider.value = Math.floor(t / run.frame_s);
  refresh();
}

function timeButton(t) {
  const button = element("button", "when", t < 0 ? "warm-up" : `${t.toFixed(2)} s`);
  button.addEventListener("click", () => seek(t));
  return button;
}

function showVerdict() {
  document.title = `${run.name} \u00b7 tidemesh report`;
  byId("name").textContent = run.name;
  byId("facts").textContent = [
    counted(report.routers, "router"), counted(run.links.length, "link"), counted(report.phones, "phone"),
    `${number(run.seconds, 1)} s`, report.engine === "sim" ? "simulated" : "real processes", `seed ${run.seed}`,
  ].join(" \u00b7 ");
  const words = { held: "Every promise held", broken: "Failed", void: "Void: the lab fell behind" };
  const outcome = report.void ? "void" : run.violations.length ? "broken" : "held";
  Object.assign(byId("verdict"), { className: outcome, textContent: words[outcome] });

  byId("trouble").hidden = outcome === "held";
  if (report.void) byId("violations").append(element("li", "", run.void_because));
  byId("violations").append(...run.violations.map(({ t, kind, detail }) =>
    element("li", "", timeButton(t), element("b", "", `${kind} `), detail)));
}

function promiseCard([key, [title, meaning]]) {
  const { checked, violations } = report.promises[key];
  let [tone, outcome] = ["held", `\u2713 held ${counted(checked, "time")}`];
  if (!checked) [tone, outcome] = ["untested", "never came up"];
  if (violations) [tone, outcome] = ["broken", `\u2717 broken, ${number(violations)} of ${number(checked)}`];
  if (report.void) [tone, outcome] = ["void", "no verdict"];
  const card = element("li", tone, element("b", "", title), element("span", "", meaning), element("em", "", outcome));
  card.id = key;
  return card;
}

function showFigures() {
  for (const [key, title] of Object.entries(TIMINGS)) {
    const { samples, p50, p99, max } = report[key];
    const cells = [number(samples), ...[p50, p99, max].map(duration)].map((text) => element("td", "", text));
    byId("timings").append(element("tr", "", element("th", "", title), ...cells));
  }
  const megabytes = (value) => `${number(value, 1)} MB`;
  const hundredths = (value) => number(value, 2);
  const costs = [
    ["Probes lost in a roam, mean", report.roam_lost?.mean, hundredths],
    ["Probes doubled in a roam, mean", report.roam_doubled?.mean, hundredths],
    ["A download's goodput, mean", report.download_kbps?.mean, (value) => `${number(value)} kbit/s`],
    ["A call's loss, mean", report.call_loss?.mean, percent],
    ["Neighbours lost to fades", report.fades.count ? report.fades.alarms : null, (value) => number(value)],
    ["Control's air, median router", report.airtime_share?.p50, percent],
    ["Control's air, busiest router", report.airtime_share?.max, percent],
    ["Control share, steady", report.control_share.steady, percent],
    ["Control share, worst 5 s", report.control_share.worst, percent],
    ["Memory, most", report.memory_mb?.max, megabytes],
    ["CPU, most", report.cpu_share?.max, percent],
    ["Instructions a second, most", report.instructions_per_s?.max, (value) => `${number(value / 1e6, 1)} million`],
    ["Slowed CPU, most", report.busy_share?.max, percent],
    ["Flash a day, mean", report.disk_mb_per_day?.mean, megabytes],
  ];
  for (const [title, value, format] of costs.filter((cost) => typeof cost[1] === "number")) {
    byId("costs").append(element("div", "", element("dt", "", title), element("dd", "", format(value))));
  }
  byId("share-note").textContent = `of a link's rate, over each ${run.frame_s} s`;
}

const sights = () => run.journeys[byId("phone").selectedIndex]?.sights ?? [];

function showJourney() {
  byId("journey").replaceChildren(...sights().map(({ t, text }) => element("li", "", timeButton(t), text)));
  refresh();
}

function refresh() {
  const frame = run.frames[slider.valueAsNumber];
  const start = slider.valueAsNumber * run.frame_s;
  const past = sights().filter(({ t }) => t < start + run.frame_s);
  map.show(frame, byId("layer").value, past.flatMap(({ router }) => router ?? []));
  charts.forEach((chart) => chart.draw(start));
  [...byId("journey").children].forEach((row, index) => row.classList.toggle("later", index >= past.length));

  const down = (text) => text.split(DOWN).length - 1;
  byId("clock").textContent = `${number(start)} s`;
  byId("stretch").textContent = map.stretch > 1.05 ? `height drawn \u00d7${number(map.stretch, 1)}` : "";
  byId("moment").textContent = [
    counted(frame.crowds.reduce((sum, crowd) => sum + crowd, 0), "phone"), counted(frame.fragments, "fragment"),
    `${counted(down(frame.routers), "router")} and ${counted(down(frame.control), "link")} down`,
    counted(frame.open_conflicts, "conflict"),
  ].join(" \u00b7 ");
}

let playing = null;

function togglePlay() {
  const atEnd = () => slider.value === slider.max;
  const advance = () => {
    slider.stepUp();
    refresh();
    if (atEnd()) togglePlay();
  };
  clearInterval(playing);
  if (!playing && atEnd()) slider.value = 0;
  playing = playing ? null : setInterval(advance, PLAY_MS);
  byId("play").textContent = playing ? "Pause" : "Play";
}

// The page opens on the most broken moment, or else the busiest.
function mostTellingFrame() {
  const weights = run.frames.map((frame) => frame.fragments + frame.busiest);
  return weights.indexOf(Math.max(...weights));
}

const map = new DistrictMap(byId("map"), byId("tip"), (index, frame) => {
  const { id, uplink } = run.routers[index];
  const state = frame.routers[index] === DOWN ? ", not running" : "";
  return `${uplink ? "uplink" : "router"} ${id}: ${counted(frame.crowds[index], "phone")}${state}`;
});
map.place(run.routers, run.links, Math.max(...run.frames.map((frame) => Math.max(...frame.crowds))));
const charts = [gapChart(byId("gaps"), seek), shareChart(byId("shares"), seek)];
showVerdict();
showFigures();
byId("promises").append(...Object.entries(PROMISES).map(promiseCard));
byId("phone").append(...run.journeys.map(({ title }) => element("option", "", title)));
slider.max = run.frames.length - 1;
slider.value = mostTellingFrame();
showJourney();

slider.addEventListener("input", refresh);
addEventListener("resize", refresh);
byId("layer").addEventListener("change", refresh);
byId("phone").addEventListener("change", showJourney);
byId("play").addEventListener("click", togglePlay);
byId("zoom-in").addEventListener("click", () => map.zoomBy(2));
byId("zoom-out").addEventListener("click", () => map.zoomBy(0.5));
