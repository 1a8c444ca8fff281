"""The search of a step's code does not follow a library's objects through the whole process."""

from gpsl.model.checks.code_search import MAX_LIBRARY_OBJECTS, CodeSearch


def test_only_the_nearest_objects_of_a_library_are_searched():
    node_class, nodes = type("Node", (), {"__module__": "pluggy"}), [None]
    for _ in range(10 * MAX_LIBRARY_OBJECTS):
        nodes.append(node := node_class())
        node.parent = nodes[-2]
    search = CodeSearch(object(), {}, [lambda: node.parent])
    owners = [namespace.owner for namespace in search.namespaces.values()]
    assert [owner for owner in owners if type(owner) is node_class] == nodes[::-1][:MAX_LIBRARY_OBJECTS]
