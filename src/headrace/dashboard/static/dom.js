// Updates elements in place, which preserves focus, selection, scroll position and open details.
// Values from the cluster enter the page only through textContent and encoded link fragments.

export const findElement = (selector) => document.querySelector(selector);

export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export function setFields(root, fields) {
  for (const [name, text] of Object.entries(fields)) {
    setText(root.querySelector(`[data-field=${name}]`), text);
  }
}

export function setBadge(badge, state) {
  badge.dataset.state = state;
  setText(badge, state.replaceAll("_", " "));
}

export function setBar(bar, shares) {
  shares.forEach((share, index) => (bar.children[index].style.width = `${100 * share}%`));
}

// Keeps one child of `container` per item, reusing the child that has the item's key.
// Items with equal keys, such as ids that differ only in a credential, are matched in order.
export function renderList(container, templateSelector, items, getKey, renderItem) {
  const template = findElement(templateSelector).content.firstElementChild;
  const unused = new Map([...container.children].map((child) => [child.dataset.key, child]));
  const keyCounts = new Map();
  items.forEach((item, index) => {
    const itemKey = getKey(item);
    const earlierCount = keyCounts.get(itemKey) ?? 0;
    keyCounts.set(itemKey, earlierCount + 1);
    const key = earlierCount ? JSON.stringify([itemKey, earlierCount]) : itemKey;
    const child = unused.get(key) ?? template.cloneNode(true);
    unused.delete(key);
    child.dataset.key = key;
    renderItem(child, item);
    const current = container.children[index];
    if (current !== child) container.insertBefore(child, current ?? null);
  });
  unused.forEach((child) => child.remove());
}
