// A line chart over time, on a canvas.

const MARGIN = { left: 44, right: 8, top: 18, bottom: 22 };
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const themed = (name) => getComputedStyle(document.body).getPropertyValue(name).trim();
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

// `lines` are { colour, points, filled }; a point is [time, value], and a null value is a gap.
// `marks` are { time, label }. The top of the scale is `least` or more.
export function drawChart(canvas, { from, to, least, lines, marks }) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";

  const highest = Math.max(least, ...lines.flatMap((line) => line.points.map(([, v]) => v ?? 0)));
  const step = roundUp(highest / 4);
  const top = Math.ceil(highest / step) * step;
  const x = (time) => MARGIN.left + (time - from) / (to - from) * (width - MARGIN.left - MARGIN.right);
  const y = (value) => MARGIN.top + (1 - value / top) * (height - MARGIN.top - MARGIN.bottom);

  for (let value = 0; value <= top; value += step) {
    stroke(pen, [[x(from), y(value)], [x(to), y(value)]], themed("--rule"), 1);
    write(pen, compact.format(value), x(from) - 8, y(value) + 4, "right", "--faint");
  }
  const tick = to - from > 120_000 ? 60_000 : width > 450 ? 15_000 : 30_000;
  for (let time = Math.ceil(from / tick) * tick; x(time) < width - 26; time += tick) {
    write(pen, clock(time), x(time), height - 4, "center", "--faint");
  }
  for (const { colour, points, filled } of lines) {
    for (const run of unbroken(points)) {
      stroke(pen, run.map(([time, value]) => [x(time), y(value)]), colour, 1.5);
      if (!filled) continue;
      pen.lineTo(x(run.at(-1)[0]), y(0));
      pen.lineTo(x(run[0][0]), y(0));
      pen.fillStyle = `${colour}1c`;
      pen.fill();
    }
  }
  pen.setLineDash([3, 3]);
  for (const { time, label } of marks.filter((mark) => mark.time >= from)) {
    stroke(pen, [[x(time), y(top)], [x(time), y(0)]], themed("--warn"), 1);
    write(pen, label, Math.min(x(time), width - 26), 11, "center", "--warn");
  }
}

// To 1, 2 or 5 times a power of ten.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((n) => n * power).find((round) => round >= value);
}

function unbroken(points) {
  const runs = [[]];
  for (const point of points) point[1] === null ? runs.push([]) : runs.at(-1).push(point);
  return runs.filter((run) => run.length > 0);
}

function stroke(pen, path, colour, lineWidth) {
  Object.assign(pen, { strokeStyle: colour, lineWidth, lineJoin: "round" });
  pen.beginPath();
  path.forEach(([x, y]) => pen.lineTo(x, y));
  pen.stroke();
}

function write(pen, text, x, y, textAlign, colour) {
  Object.assign(pen, { fillStyle: themed(colour), textAlign });
  pen.fillText(text, x, y);
}
