/** Events as steps, and what each step means for each group: touches and sides. */
package harrow.lab.schedule;
