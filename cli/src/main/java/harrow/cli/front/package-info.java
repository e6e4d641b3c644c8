/** What the verbs that talk to a running node share: finding it, and putting things in words. */
package harrow.cli.front;
