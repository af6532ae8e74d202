# Reading other people's plans

## Problem

Six hand-made files were misread in silence, and many public plans were refused. The corpus below is
every distinct file with a contact between two nodes in ION-DTN, HDTN, nse2, PONS, A-SABR, pydtnsim,
pyCGR and dtnsim-SDN, selected by a script: 378 files.

| Reader | Plans loaded |
|---|---|
| Before | 301 |
| After | 371 |

The other seven: two have no rates and need `--rate`, one is a deliberately invalid test input, one has
polynomial rates, two have only opportunistic contacts, and one has ranges for none of its contacts.
Of the 301, one dtnsim file gives other contacts than before.

## Decisions

**Dialects.** `a contact +0 +60 1 2 100 1` is valid for ION, dtnsim and pyCGR, whose last field is a
confidence, a failure percentage and a delay. Refusing all such files would refuse pyCGR's tutorial.
The reader therefore goes by the commands that only one program has, and warns in the one case where it
guesses. A file named `.ionrc` keeps ION's integers and octal numbers.

**Ignored columns were the cause of two misreadings.** A list of titles such as `date` and `rate unit`
would miss the next spelling, so the reader also looks at the first cell of every ignored column. A rate
unit there is applied. A date there is an error, because it might be the date of approval.

**Thousands separators.** The old rule read `1.282` as 1,282 as soon as any cell had a decimal comma.
Two weaker rules were considered and dropped:

- Require that no number of four digits be ungrouped. That still misreads a file of small numbers.
- Accept groups that end in `000`. STK prints `600.000` for ten minutes.

Now the file must show grouping unambiguously. The exceptions are a comma inside a quoted cell of a
comma-separated file, and sizes in bytes, which have no fraction.

**Serial dates** are refused, not converted: `46395.50694` is 0.4 s short of 12:10, and Modified Julian
Dates fall in the same range.

**Misspelt names.** `difflib` compared each of 3,000 names with 1,000 nodes. A faster matcher would add
a dependency for suggestions that grouping hides anyway, so only the first few names get one. `check`
on 6,000 misspellings takes 1.8 s.

## Submissions lists

One flow per row would make a million streams. A key that included the lifetime would do the same to a
list with absolute deadlines. So a flow is a class, source, destination and priority, and its rows are
columns in one memory-mapped file. At first all flows shared one array of names, which was then saved
once per flow: 3,044 flows made 1.6 GB of a 2.5 MB list. Each flow now has only its own names.

The list shares the CSV reader of plans. That parsed each distinct date in Python, which is too slow for
a million. It now zeroes the minutes and seconds, parses each distinct hour with the same code, and adds
them back as a column, so there is still one date parser. Parquet is converted to CSV text first, for
the same reason.

| One million rows, on a loaded machine | Seconds |
|---|---|
| CSV with plain numbers | 1.3 |
| Parquet, with names | 1.6 |
| Quoted CSV, with names | 2.4 |
| ISO dates, with names | 3.7 |
| Two invalid columns | 2.4; 16.7 before parsing stopped at 10,000 invalid values |

`--load` changes counts, not sizes, because headers, fragments and store overhead follow the count. A
single product cannot be scaled that way, so sizes absorb any error above 1%.
