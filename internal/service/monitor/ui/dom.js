// Server data reaches the page only as text nodes, so a key can never become markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export const formatCompact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;
export const formatInteger = new Intl.NumberFormat('en').format;

// Makes the children of parent equal to nodes, and changes only what differs, which preserves the selection, the focus and a click in progress.
export function updateChildren(parent, ...nodes) {
  nodes.map((node) => (node instanceof Node ? node : new Text(node))).forEach((node, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) parent.append(node);
    else if (current instanceof Element && current.cloneNode().isEqualNode(node.cloneNode())) updateChildren(current, ...node.childNodes);
    else if (!current.isEqualNode(node)) current.replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export const getElement = (id) => document.getElementById(id);
