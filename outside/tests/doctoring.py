"""Edits of the sound record, which find its lines by their tags."""

import copy


def find(lines, tag):
    (line,) = [line for line in lines if line["tag"] == tag]
    return line


def change(tag, **fields):
    return lambda lines: (line := find(lines, tag)).get("body", line).update(fields)


def drop(*tags):
    return lambda lines: [lines.remove(find(lines, tag)) for tag in tags]


def delay(seconds, *tags):
    return lambda lines: [find(lines, tag).update(t=find(lines, tag)["t"] + seconds) for tag in tags]


def repeat(tag, at, **fields):
    def doctor(lines):
        lines.append(line := copy.deepcopy(find(lines, tag)) | {"t": at, "tag": None})
        line["body"].update(fields)

    return doctor


def rename(old, new):
    def renamed(value):
        if isinstance(value, dict):
            return {key: renamed(each) for key, each in value.items()}
        return [renamed(each) for each in value] if isinstance(value, list) else new if value == old else value

    return lambda lines: lines.__setitem__(slice(None), renamed(lines))
