// The run that the report is about, as lab/html/page.cpp writes it.

const run = JSON.parse(byId("run").textContent);
