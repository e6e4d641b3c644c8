/** Scenario files: their model, and a parser whose errors name the key. */
package harrow.lab.scenario;
