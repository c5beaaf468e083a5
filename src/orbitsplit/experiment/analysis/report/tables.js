function compareCells(first, second, direction) {
  const [firstNumber, secondNumber] = [first, second].map(cell => cell.dataset.number ?? cell.dataset.rank);
  if (firstNumber !== undefined && secondNumber !== undefined) {
    return direction * (firstNumber - secondNumber);
  }
  // Cells without a number go last in either direction.
  if (firstNumber !== undefined) return -1;
  if (secondNumber !== undefined) return 1;
  return direction * first.textContent.localeCompare(second.textContent, "en", { numeric: true });
}

function sortTable(header, order) {
  for (const other of header.parentElement.cells) other.removeAttribute("aria-sort");
  header.setAttribute("aria-sort", order);
  const body = header.closest("table").tBodies[0];
  const [index, direction] = [header.cellIndex, order === "ascending" ? 1 : -1];
  const rows = [...body.rows].sort((first, second) =>
    compareCells(first.cells[index], second.cells[index], direction));
  for (const row of rows) body.append(row);
}

document.addEventListener("click", event => {
  const header = event.target.closest("th");
  if (header) sortTable(header, header.getAttribute("aria-sort") === "ascending" ? "descending" : "ascending");
});
