# Job pages, legends and downloads

| Problem | Options | Choice |
|---|---|---|
| No job of a sweep had a page | The full report for each, which reads the history and draws seven figures; a page without either | The short page, with an SVG curve from the template. For 15 lab jobs, the sweep's whole page with them took 0.11 to 0.37 s of CPU in three runs, of which 0.06 s loads the jobs as before. |
| Which relays hold a species | Rebuild the partition in the report, which needs the data set; record it | `class_holders` in `run.json`: 8 ms of CPU for the lab's fleet. |
| Long labels were cut to the same 64 characters, and legends left the figure | Estimate widths from character counts, as before; measure the text | Measure it, number the settings, and heighten the figure by the legend's rows. |
| A PDF clipped its labels | Lay it out again; make both layouts agree | The PDF reuses the PNG's layout, so the PNG's text is no longer hinted, and the margin is wider. |
| Figures on a phone | Render a narrow copy of each; scroll them | Scroll, at 704 px or more. A second copy would double the drawing time. |
| Dark mode | Render a dark copy; invert in CSS | Invert. Viridis then showed a recall of 0 in bright pink, so the species' heat map is now blue. |
| Dead downloads in a copied page | Hide them; embed them | Embed. A CSV above 1 MiB is compressed. |
