/** The verbs that send and receive: pub, sub, chat and mqtt. */
package harrow.cli.talk;
