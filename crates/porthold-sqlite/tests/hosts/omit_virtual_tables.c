// The host of omit_trace.c, for a SQLite that was compiled with SQLITE_OMIT_VIRTUALTABLE.
#include <stdlib.h>

#include "omit_trace.c"

// The amalgamation's parser still refers to these functions, which the option omits.
#define DEFINE_OMITTED(name) void name(void) { abort(); }
DEFINE_OMITTED(sqlite3AlterAddConstraint)
DEFINE_OMITTED(sqlite3AlterBeginAddColumn)
DEFINE_OMITTED(sqlite3AlterDropColumn)
DEFINE_OMITTED(sqlite3AlterDropConstraint)
DEFINE_OMITTED(sqlite3AlterFinishAddColumn)
DEFINE_OMITTED(sqlite3AlterRenameColumn)
DEFINE_OMITTED(sqlite3AlterRenameTable)
DEFINE_OMITTED(sqlite3AlterSetNotNull)
DEFINE_OMITTED(sqlite3VtabArgExtend)
DEFINE_OMITTED(sqlite3VtabArgInit)
DEFINE_OMITTED(sqlite3VtabBeginParse)
DEFINE_OMITTED(sqlite3VtabFinishParse)
