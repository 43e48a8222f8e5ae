import { createElement, createSVGElement, formatCompact, updateChildren } from './dom.js';

const WINDOW_SECONDS = 120;
const MIN_WINDOW_SECONDS = 20;
const WIDTH = 580;
const HEIGHT = 190;
const PLOT = { left: 46, right: WIDTH - 4, top: 8, bottom: HEIGHT - 20 };
const GRID_STEP_COUNT = 4;

// Returns the smallest axis maximum of at least value whose grid step is 1, 2 or 5 times a power of ten.
function roundAxisMaximum(value) {
  const step = (value || 1) / GRID_STEP_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(step));
  return GRID_STEP_COUNT * magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= step);
}

// Draws points of the form {time, values: {seriesName: number | null}}. A null value is a gap.
function drawChart(container, points) {
  const latest = points.at(-1);
  const windowSeconds = Math.max(MIN_WINDOW_SECONDS, latest.time - points[0].time);
  const maximum = roundAxisMaximum(Math.max(...points.flatMap((point) => Object.values(point.values))));
  const scaleX = (time) => PLOT.right - ((latest.time - time) / windowSeconds) * (PLOT.right - PLOT.left);
  const scaleY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);

  const svg = createSVGElement('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-hidden': true },
    createSVGElement('text', { x: PLOT.left, y: HEIGHT - 3 }, `${Math.round(windowSeconds)} s ago`),
    createSVGElement('text', { x: PLOT.right, y: HEIGHT - 3, 'text-anchor': 'end' }, 'now'));
  for (let index = 0; index <= GRID_STEP_COUNT; index++) {
    const value = (maximum * index) / GRID_STEP_COUNT;
    const y = scaleY(value);
    svg.append(
      createSVGElement('line', { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSVGElement('text', { x: PLOT.left - 6, y: y + 4, 'text-anchor': 'end' }, formatCompact(value)));
  }

  const legend = createElement('ul', { class: 'legend' });
  Object.entries(latest.values).forEach(([name, latestValue], seriesIndex) => {
    const commands = points.map(({ time, values }, index) => {
      if (values[name] === null) return '';
      const isContinued = index > 0 && points[index - 1].values[name] !== null;
      return `${isContinued ? 'L' : 'M'}${scaleX(time)} ${scaleY(values[name])}h0`;
    });
    const series = `series-${seriesIndex}`;
    svg.append(createSVGElement('path', { class: series, d: commands.join('') }));
    legend.append(createElement('li', { class: series }, `${name} `, createElement('b', {}, latestValue === null ? '–' : formatCompact(latestValue))));
  });
  updateChildren(container, svg, legend);
}

// Returns a function that takes cumulative samples, and draws the values that measureInterval derives from consecutive ones.
export function createChart(container, measureInterval) {
  let previous = null;
  let points = [];
  return (time, sample) => {
    if (previous === null || time < previous.time) {
      // The replica has restarted, or this is the first sample.
      points = [];
    } else if (time > previous.time) {
      points = [...points, { time, values: measureInterval(previous.sample, sample) }].filter((point) => time - point.time <= WINDOW_SECONDS);
      drawChart(container, points);
    }
    previous = { time, sample };
  };
}
