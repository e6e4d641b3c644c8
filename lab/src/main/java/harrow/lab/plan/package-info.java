/** What a seed makes of a scenario before it runs: nodes, seed peers, groups and rates. */
package harrow.lab.plan;
