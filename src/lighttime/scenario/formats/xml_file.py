"""An XML parser that expands no entities."""

from xml.parsers import expat

from lighttime.plan.errors import InputError


def create_xml_parser(path: str) -> expat.XMLParserType:
    """Return a parser whose names are "NAMESPACE NAME", or "NAME" without a namespace."""
    parser = expat.ParserCreate(namespace_separator=" ")

    def refuse_document_type(*_: object) -> None:
        raise InputError(
            f"{path}:{parser.CurrentLineNumber}: XML entities are not supported; "
            "remove the DOCTYPE declaration"
        )

    parser.StartDoctypeDeclHandler = refuse_document_type
    return parser
