// IndexedDB, which unlike the storage of saved.js says when it has written something to the disk.

/**
 * Gives undefined if the browser's storage fails, which costs only the recovery after a reload.
 * @template Result
 * @param {string} suffix Tells the page's databases apart. Each has one store.
 * @param {string} name
 * @param {(store: IDBObjectStore) => IDBRequest<Result>} use
 * @returns {Promise<Result | undefined>}
 */
export function withStore(suffix, name, use) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(`harrow1${new URL(".", location.href).pathname}${suffix}`);
    opening.onupgradeneeded = () => opening.result.createObjectStore(name);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  })
    .then((/** @type {IDBDatabase} */ database) => {
      const transaction = database.transaction(name, "readwrite", { durability: "strict" });
      const request = use(transaction.objectStore(name));
      database.close();
      return new Promise((resolve, reject) => {
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
      });
    })
    .catch((problem) => console.debug(`the ${name} are not kept`, problem));
}
