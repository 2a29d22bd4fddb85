# One release runs beside this one

**Status:** built

Protocols 9 and 10 have gone, and so have the exchanges with the lists of format 8. Only `507aa630` can run beside this program.
