# Geo searches use their own cover, and LCS keeps one bit for each cell

Both choices were made by reasoning. The losing options were not built or timed.

## Which scores a geo search reads

Redis reads the cell of the centre and its eight neighbours, at a size that it estimates from the radius and the latitude.
Doing the same would also reproduce the order of an unsorted reply, and which members `COUNT … ANY` returns. Redis promises neither.

We instead bound the area's latitudes and longitudes from the haversine formula, and take the smallest aligned squares of which nine cover those bounds.
That needs no special cases for high latitudes or huge radii, and a test can check it against the distance to every member, at the edges of the map too.
Adjacent squares are read as one range. The price is that unsorted replies come in the order of scores, so the comparison with Redis sorts them.

With `COUNT`, the search drops all but the best whenever it holds twice that many. So the nearest member of a huge area needs almost no memory.

## LCS's table

Redis keeps a 32-bit length for each pair of prefixes, up to 512 MiB, which is more than a request may have on a small node.
Hirschberg's method needs only linear memory, but may choose another subsequence of the same length, and clients can see which.
Walking back needs only one comparison of each cell's neighbours, so we keep that bit and one row of lengths.
At Redis's own limit the bits take 16 MiB, and the answer is Redis's.
